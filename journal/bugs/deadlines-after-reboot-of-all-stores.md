# Keys outlast their deadlines after a reboot of all stores (no fix is possible)

suspect-15. Noted by a model in the documents.

**Symptom.** After an outage of 10 s in which all machines rebooted, a fresh read returned a key whose deadline had passed.

**Cause.** No monotonic clock measured the outage, so the expiry clock continues from the last batch.

**Attempt.** A prototype let the next sequencer follow the wall clocks. `TestKnownIssueKeyOutlastsItsDeadlineAfterAnOutage` passed, and `TestStartUnderFastClocksExpiresNothingEarly` lost a key with an hour to live.

**Why no fix is possible.** An outage of an hour under right clocks, and an immediate reboot under clocks that are an hour ahead, give the stores the same disks and the same clock readings. The key must be deleted in the first case and kept in the second. A late expiry can be corrected with `seqkv clock advance`, and an early one cannot.
