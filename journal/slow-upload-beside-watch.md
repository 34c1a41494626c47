# An open watch interrupted slow uploads in C++ and C#

Found by an independent model-run test of the client libraries. 90a87b3 has it too. It is fixed in part.

**Symptom.** With two endpoints and an idle watch, 6 or 7 of 7 commits of 3.75 MiB over 8 Mbit/s were aborted.

**Cause.** The poll of the watch timed out behind the upload, and closed their connection as silent.

**Fix.** While a call with a timeout above 3 s is pending, a poll or a shorter attempt fails alone. All 7 commits then succeed.

**What remains.** If the second endpoint refuses connections and the link stalls for 3.5 s, a commit is still often sent twice. The cause is not known. `TestKnownIssueSlowUploadBesideWatchIsRepeated` shows that. No regular test covers the fix.

**Cost.** A dead connection can be closed up to 5 s later.
