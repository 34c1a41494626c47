# A restarted store never caught up while all log reads were slow

**Found by** an independent model-run test of disk faults. `90a87b3` has it too.

**Symptom.** With 300 ms per read of the log on both peers and no readahead, a restarted store stopped copying the log. After 60 s it had 167 of 1,440 entries, and with `90a87b3` 175 of 1,426. Commits continued.

**Cause.** The source read each entry by itself. A fetch of 128 KiB has hundreds of small entries, so it exceeded its timeout of 2 s in every attempt.

**Fix.** A link loads the adjacent entries of a message with one read, and verifies each as before. After an error it reads them one by one. The same case then advanced steadily, and the store was ready after 55 s in one run and about 60 s in another. That is the time of one read for each large entry.

**Test.** `TestRestartedStoreCatchesUpWhileLogReadsOfAllPeersAreSlow` fails without the fix.

**Cost.** A read includes up to 1 KiB of other records between two entries. A recovery still cannot advance if the one or two reads of a fetch take 2 s on every peer.
