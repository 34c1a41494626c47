# The rollback recipe undid too much and too little

data-14 was found by independent model-run tests of the client libraries.

**Symptom.** `UndoExploit` reverted an unrelated player after a shared expiry, left the ranking of an undone score, and duplicated an item that had been replaced and sold since the history.

**Cause.** An expiry event counted as one transaction. The documented history was clipped to `player/`. A condition on version 0 shows only that a key is absent now.

**Fix.** Each expired key is treated alone. The documented history has all keys. With only that, the shared counters of the leaderboard would link all players, so the recipe ignores the ranking and derives it from `player/NAME/rank`; this also repairs the ranking from a history of `player/`. The undo reads its absent keys, and a watch covers the versions between the history and that read. Go and Python have the same changes.

**Tests.** `TestUndoRevertsExactlyTheDependentTransactions` in `test`, for both languages. It failed before.

**Cost.** An undo with deleted keys fails without an effect if the change feed no longer reaches back to the history. At first, a range delete or a binary key anywhere in that history made the recipe refuse, which an independent model-run test of the fix found. It now decodes binary keys, and refuses only a range delete that concerns the undo.
