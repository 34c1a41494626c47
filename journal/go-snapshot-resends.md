# Go leaked long snapshots while a store was paused

`go_dial_leaks_snapshots`. Found by an independent model-run test of the client libraries.

After a follower's pause of 2 s, only 8 of 16 snapshots could be opened. `Dial` resent `CreateSnapshot` after 500 ms,
and each resend created a snapshot that nobody released.

Its first attempt now lasts 3 s, as in the other libraries. A snapshot whose reply takes longer or is lost still stays
until it expires after 5 minutes; avoiding that needs an ID that the client chooses.

Test: `TestSlowSnapshotIsCreatedOnce`. Cost: `OpenSnapshot` leaves a silent node after 3 s instead of 500 ms.
