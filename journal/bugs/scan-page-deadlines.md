# Scan pages with deadlines exceeded 4 MiB

This part of promise-1 was found by an independent model-run test of the network protocols.

**Symptom.** A page of 10,000 rows with TTLs had up to 4,214,132 bytes, which stock gRPC clients refuse.

**Cause.** The overhead per entry omitted `expire_time`.

**Fix.** The overhead is 40 bytes instead of 24.

**Tests.** `TestFullPageWithDeadlinesFitsDefaultReceiveLimit`, which failed before.

**Cost.** A full page of small rows has up to 4% fewer rows.
