# Overlapping reads of a Python transaction lost updates

`data-17`. Found by an independent model-run test of the client libraries.

`pool.map(tx.get, keys)` lost up to 10 of 4,000 increments. Each concurrent first read took its own snapshot, and the
commit validated an older read at a newer version.

A read now holds a lock until it has recorded the read version. A second read that finds it held fails the attempt with
`INVALID_ARGUMENT`, as in C++ and C#. Waiting for the lock was rejected, because the libraries would then differ.

Test: `test_overlapping_reads_commit_nothing`. Cost: such programs must use `get_many`.
