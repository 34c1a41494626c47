# Memory that the budget did not count

security-5 was found by an independent model-run test of the network protocols, and by one of deployment and operations.

**Symptom.** With a budget of 512 MiB, a node reached 3.5 GiB with padded commands in `MULTI`, 4.2 GiB with small ones, 2.7 GiB with replies from a transaction's own writes, and 1.9 GiB with JSON commits.

**Cause.** Queued and asynchronous commands aliased input chunks of up to 128 KiB. Queued operations, watched keys and decoded operations take more memory than their text. Replies from own writes were charged correctly, but nothing bounded the garbage of dropped replies.

**Fix.** Such commands copy their arguments. The budget counts each queued or decoded operation, and the decoded copy of a JSON body. `seqkv node` sets the runtime's memory limit to 2.75 times the budget. The four cases now take 96, 661, 735 and 1,416 MiB. A decoded request is charged right after decoding and before it waits for anything; the limit on its element count is checked before.

**Tests.** `TestQueuedCommandsAreChargedForTheirMemory` and `TestCommitsInProgressAreChargedForTheirMemory` compare the live heap with the budget. All five cases failed before. `TestNodeLimitsItsHeapByTheBudget` in `cmd/seqkv` checks the memory limit.

**Cost.** One allocation and copy per `SEQKV.ASYNC` or queued command. A commit of 20 mutations counts 5 KiB more, so the budget holds fewer calls.
