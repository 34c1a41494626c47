# A pipeline of `INCR` and `GET` conflicts

Found by an independent model-run test. **Open.**

**Symptom.** 200 connections that each sent `INCR visits` and `GET visits` in one write had a median of 274 ms, against 14 ms for the separate commands.

**Cause.** The merged transaction reads the key that it writes, so it conflicts with every other increment. It makes four attempts before it is split, and each waits in the key's queue.

**Left to try.** No fix was tried. End a merge at a command that reads a key which an earlier one increments, or take its value from the add's result.

**Test.** `TestKnownIssuePipelineOfIncrementAndGetConflicts` counts four conflicts against a fake database, and none for the separate commands.
