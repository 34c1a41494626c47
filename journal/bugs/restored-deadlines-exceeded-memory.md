# The deadlines of a restore exceeded a store's memory

Found by an independent model-run test.

**Symptom.** A restore of 8.6 million keys with deadlines took 1,318 to 1,401 MiB on stores with `--memory 512MiB`.

**Cause.** Each run in flight kept its deadlines on the heap, and all added them to the cache after one check of its budget.

**Fix.** The deadlines wait in a file, and enter the cache chunk by chunk within the budget, before the table is ingested. The sweep of the expiry index skips the hidden range, whose entries can now precede their rows. The peaks were then 359 to 419 MiB. A first attempt added a whole run at a time, and reached 596 MiB.

**Rejected.** Adding each chunk on arrival would stop reading for longer than the loader's 5 s.

**Test.** `TestDeadlinesOfARunWaitOutsideTheHeap`.

**Cost.** The deadlines are written to disk once more.
