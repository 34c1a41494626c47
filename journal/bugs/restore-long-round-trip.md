# A restore cannot connect over a long round trip

Found by an independent model-run test of backups.

**Symptom.** Through a delaying proxy and without TLS, `restore` succeeded at a round trip of 0.4 s. At 0.6 s and 0.8 s it exited with 7 and a timeout of the handshake, before it had written anything. 90a87b3 fails at both too.

**Cause.** The store client allows 0.5 s for the handshake of a status request. Its search for a store starts with the same timeout, and raises it too slowly for the 5 s in which a command must connect. The proxy did not delay TCP's own handshake, so a real link reaches these limits sooner.

**Still open.** No fix was attempted. Nodes use the same timeouts to leave a silent store, and the command can run near the stores.

**Test.** `TestKnownIssueRestoreCannotConnectOverLongRoundTrip`.
