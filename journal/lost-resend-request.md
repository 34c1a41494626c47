# A lost request to resend waits for the timer (suspect-31)

**Found by** a model's [reading of the verdict path](test-reliability.md), and shown with stores that were patched to lose the request.

**Symptom.** An entry above 32 KiB waits 3.5 s and counts a fallback lookup. On a node of `b5e2587`, a small entry waits for its timer too.

**Not fixed.** A large entry may still be waiting at two gates, so an earlier resend would double a backlog. The released node cannot be changed.

**Test.** `TestKnownIssueLostResendRequestDelaysLargeEntry`.
