# A shared Redis connection was paused as a job

**Found by** an independent model-run test with 60,000 `SET` commands per second on one connection.

**Symptom.** The median was 3 to 11 s, against 5 ms with `97845f1`.

**Cause.** Commands that arrive together commit as one transaction, and one with 128 mutations counted as a bulk write. Its pause made
the next merge larger, and so the next pause longer.

**Fix.** A merged transaction is a job only if one of its commands or `MULTI` blocks is a bulk write by itself, or if it has
background priority. The same test then had a median of 19 ms and no pause, in one run on an overloaded machine.

**Test.** `TestOnlyACommandThatIsLargeByItselfIsAJob` fails without the fix.

**Cost.** A job that pipelines small commands is no longer recognized. It needs the user name `background`.
