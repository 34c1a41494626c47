# An empty snapshot ID read the current state

This part of suspect-14 was found by a model's reading of the code.

**Symptom.** A `Read` or `Scan` with `"snapshotId": ""` succeeded and read the current state, so a caller with an unset variable got pages of different versions.

**Cause.** The optional field was converted to a string in which empty means absent.

**Fix.** A field that is present and empty gets `INVALID_ARGUMENT`.

**Tests.** `TestEmptySnapshotIDIsRefused` in `internal/frontend/grpc`, which failed before.

**Cost.** A caller that sends the empty field for a fresh read must omit it.
