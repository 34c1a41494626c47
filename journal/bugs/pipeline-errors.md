# One command failed its whole pipeline

promise-3 was found by an independent model-run test of the network protocols.

**Symptom.** On full disks, a pipelined `GET`, `DEL` and `SET` all got `DISK_FULL`.

**Cause.** A pipeline runs as one transaction, and was split only after a conflict, an invalid argument or a missing permission.

**Fix.** It is also split after `DISK_FULL`, `STORAGE_CORRUPT` and `INCOMPATIBLE`. It is not split after a timeout, because each half would wait for another 5 s.

**Tests.** `TestErrorOfOnePipelinedCommandDoesNotFailTheOthers`, which failed before.

**Cost.** On full disks, a pipeline of N writes makes up to 2N - 1 refused commits.
