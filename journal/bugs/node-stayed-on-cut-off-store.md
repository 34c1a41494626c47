# A node stayed on a store that was cut off from its peers

Found by an independent model-run test of link faults.

**Symptom.** With a dedicated log and queue partitions, one store lost its links to the sequencer and to the other stores that take nodes. Its nodes committed nothing for the whole fault of 14 s.

**Cause.** Two followers confirmed the store's barrier, so its heartbeats passed. It gave itself the highest penalty, but gave that to its unreachable peers too. A node tried only the first store in the order of those penalties, and with a tie that was the same store. The [fix for stores without verdicts](relay-kept-stalled-nodes.md) relied on that one attempt.

**Fix.** While its store is avoided and has the highest penalty, a node also tries up to three other stores at random every 2 s. It moves only to one that is not avoided. The longest gap was 1.7 to 3.7 s in seven runs.

**Rejected.** Leaving every avoided store would move nodes whenever load puts storage behind the log.

**Test.** `TestNodeLeavesPreferredStoreOnlyIfThatShedsItsNodes`, in virtual time.

**Cost.** Up to three more handshakes per node every 2 s while its store is in that state. No request is affected.
