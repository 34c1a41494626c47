# Obsolete deadlines of one key kept expiry behind

outage-15. Found by an independent model-run test of valid transactions at the limits.

**Symptom.** After 50 transactions that each put one key 9,999 times with a TTL and then with 256 KiB, transactions with large range reads were aborted for 80 s.

**Cause.** The sequencer verified each index entry with its own read, so the store hashed the value 500,000 times.

**Fix.** It reads each key once per page of the index. The first attempt of the range read now commits.

**Tests.** `TestKeyWithManyObsoleteDeadlinesIsReadOnce`.

**Cost.** A sort and a map per page. Not measured. A page with many distinct large values still costs one digest for each.
