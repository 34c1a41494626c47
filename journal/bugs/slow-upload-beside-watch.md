# An open watch interrupts slow uploads in C++ and C#

Found by an independent model-run test of the client libraries. 90a87b3 has it too. It is open.

**Symptom.** With two endpoints and an idle watch, 6 or 7 of 7 commits of 3.75 MiB over 8 Mbit/s were aborted. With one endpoint, or without the watch, all commit.

**Cause.** The poll of the watch times out behind the upload after 3 s, and closes their connection as silent. The resend lacks the time.

**Failed attempt.** d709cd5 let a poll or a short attempt fail alone while a call with a timeout above 3 s was pending. All 7 commits then succeeded, but a commit was still often sent twice if the second endpoint refused connections. It was undone, because it [kept dead connections open](canceled-calls-keep-dead-connection.md).

**Not tried.** Protecting only calls that are large, and only until the connection has been silent for 5 s.

**Test.** `TestKnownIssueSlowUploadBesideWatchIsAborted`.
