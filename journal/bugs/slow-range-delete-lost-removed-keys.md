# A slow history lookup omitted keys that a range delete removed

**Symptom.** Under the race detector on a loaded machine, `TestHistoryMatchesModel` got 540 of 551 changes. A range delete lacked the deletes of its last 11 keys, and had no `previous`, which marks them as incomplete. The docs promised up to 1,000 keys.

**Cause.** `findRemovedRows` gave `scanRows` the 1 s timeout of a page, and nothing resumed the scan. That timeout is shorter than the 1.5 s after which a page shrinks, so the partial result counted as a success. It also applied to queries without a deadline. The paging between transactions and the index were correct.

**Fix.** A query without a deadline has no such timeout. With a deadline, the page ends before the first transaction whose scan timed out. If that is the first of the page, it is read alone, for two thirds of the remaining time.

**Rejected.** Without any timeout, a range with very many deleted keys would fail each call at 5 s, and a client could not page past it. Relying on the shrinking alone takes 4.5 s from 100 transactions to one.

**Remains.** A single transaction that needs more than those two thirds is still marked as incomplete, as the docs now say. Resuming it needs a continuation key in the API.

**Tests.** `TestSlowRangeDeleteLookupReturnsAllRemovedKeys` delays one read of the base by over 1 s, and failed before. `TestRangeDeleteLookupAtCallDeadlineIsMarkedIncomplete` covers the remaining limit.
