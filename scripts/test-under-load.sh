#!/usr/bin/env bash
# Runs the jobs of CI all at once, at a load average of about six per core. That finds races and missing timeouts,
# so treat each failure as a bug.
set -euo pipefail
SEQKV_OVERLOAD=1 exec "$(dirname "$0")/../.ci/run"
