# C# threw SocketException for a committed transaction

`csharp_exception_after_commit`. Found by an independent model-run test of the client libraries.

With no free file descriptor and a late reply, the resend threw `SocketException`, which means that nothing was written.
The commit had taken effect. The socket was created in a field initializer of `Connection`, outside its error handling.

The receiving task now creates the socket, so the failure is an ordinary `UNAVAILABLE` attempt. Any other exception from
the sending of the commit onward becomes `OutcomeUnknownException`; no test forces that path.

Test: `TestCases/no-free-descriptor`. Cost: none expected, not measured.
