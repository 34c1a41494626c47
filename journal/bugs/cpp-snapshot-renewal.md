# C++ stopped renewing a snapshot after one refusal

`cpp_snapshot_renewal_stops`. Found by an independent model-run test of the client libraries.

After the node's token file was missing during one renewal, an open snapshot expired. The next renewal was scheduled
only after a success or a retryable error. Renewals now stop only after `SNAPSHOT_EXPIRED` or `CLOSED`.

Test: `TestCases/renewal-after-refusal`. Cost: none.
