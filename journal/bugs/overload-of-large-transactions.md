# An overload of large transactions was not refused

Found while a model compared a [fix](background-reads-collapse.md) with 90a87b3, which has this bug too.

**Symptom.** 96 clients repeated 9,999 conditions over links of 40 ms. In 25 s, 45 transactions committed, 180 were aborted and 217 got no verdict. Only 3 of 11 single puts of another node committed.

**Cause.** A node's window for large requests was a fixed 16 MiB. The stores pace their transfers, but nothing limited the sequencer's work for them, so its queue exceeded 4 s.

**Fix.** While the sequencer's reported delay is 500 ms or more, each answer narrows that window by half of its request's size. Otherwise it widens it by that size. The case then had 461 commits, 253 refusals and one call without a verdict, and all 24 single puts committed, with a median of 1.8 s. Another 260 were aborted, probably by the limit of 1 s on the reads of a batch. These are single runs on three cores, whose clients waited up to 6 s after a refusal. With immediate retries, parsing the refused requests saturated those cores: 84 calls had no verdict, against 184.

**Test.** `TestExcessOfLargeRequestsIsRefused`.

**Cost.** Large requests can be refused while the sequencer is 500 ms behind, although they might have been decided in time.
