# Go leaked long snapshots while a store was paused

`go_dial_leaks_snapshots`. Found by an independent model-run test of the client libraries.

After a follower's pause of 2 s, only 8 of 16 snapshots could be opened. `Dial` resent `CreateSnapshot` after 500 ms,
and each resend created a snapshot that nobody released.

Its first attempt now lasts 3 s, as in the other libraries. A snapshot whose reply takes longer or is lost still stays
until it expires after 5 minutes; avoiding that needs an ID that the client chooses.

Test: `TestSlowSnapshotIsCreatedOnce`. Cost: `OpenSnapshot` leaves a silent node after 3 s instead of 500 ms.

That leak stays open (`TestKnownIssueLostReplyLeaksSnapshot`). Two fixes were considered and not built. A shorter timeout
until the first read would break the 5 minutes on which released libraries and `CreateSnapshot` rely. An ID from the
client changes gRPC, RESP and the stores' protocol. Two attempts with one ID can also pin different batches on different
stores, and the cleanup of the failed one would release the snapshot in use.
