# One client's new sources exhaust the share of scripts

Found by a model-run review. **Open.**

**Symptom.** While one client sends 1,000 new sources of 4 KiB per second, the first call of another script of 200 bytes is refused.

**Cause.** A compilation counts 20 steps per byte toward one share and one queue for the whole cluster, which do not distinguish clients. Scripts that are compiled and cheap are not affected.

**Left to try.** No fix was tried. Give each node a part of the share and of the queue, and divide that among its tokens.

**Test.** `TestKnownIssueNewSourcesExhaustScriptShare`, on the resolver in virtual time. Such a call commits without that load.
