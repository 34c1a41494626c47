# A consumer's creation waited for a recording that nobody had requested

**Found by** an independent model-run test.

**Symptom.** One node created and deleted a consumer with previous values. Creating it at once on another node timed out in up to 8 of 12 rounds.

**Cause.** The second node's view had the range as pending, so it sent no request. The next view had the range as the deletion had shortened it.

**Fix.** The node sends its request when the pending range disappears.

**Test.** `TestRecordingIsRequestedWhenItsPendingRangeDisappears`.

**Cost.** None.
