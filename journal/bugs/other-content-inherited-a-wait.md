# Other content with an ID inherited its wait

Seed 123 of the simulation, on `relays-sharded`, reported an abort 82 ms after the request, without a query. The answer was true, but had no cause in that request.

A slow sequencer had skipped an entry, and its caller had given up, so the ID was undecided. 18 s later a client sent other content with that ID. The sequencer remembered the first enqueue
by ID, so the new entry was overdue as soon as it needed a read. It now remembers it by ID and content hash. `TestOnlyAResendInheritsTheWaitOfAnEntryThatWasSkipped` fails without that.
