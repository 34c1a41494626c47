# A failover between releases can add to the lag of the expiry clock (open)

Found by an independent model-run test of the expiry clock, in two of about 150 failovers.

**Symptom.** With two stores of 90a87b3, one of this release and a boot ID per process, 1 of 96 further failovers added its whole 0.42 s to the lag. None of 48 did with three stores of 90a87b3, and none of 36 between changes of release. No key's clock ran ahead.

**Likely cause.** In that failover an old sequencer was paused, and the new store held the lease for 0.2 s. Batches of 90a87b3 do not name their epoch. A store that gets the last of them together with the next epoch must assume that it has missed an epoch, and discards the time that it has measured. Old peers cannot supply that measurement. The logs fit this, but do not show the store's positions.

**Rejected.** Assuming that such a batch has the earlier epoch: after an epoch that the store really missed, keys could expire early.

**Test.** `TestKnownIssueFailoverFromThirdReleaseLosesMeasuredTime` gives the clock those two states. It starts no processes, because they rarely produce that order.
