# One large event stopped a watch on a slow link

`watch_stalls_on_large_event`. Found by an independent model-run test of the client libraries.

At 5 Mbit/s, an event of 3.75 MiB never reached a Go, C++ or C# watch. Only a whole message counted as activity, so each
abandoned the transfer after a few seconds and started again.

Go now restarts the timeout for each part of the response body. C++ and C# extend a poll, also beyond the call's 5 s,
while input arrives that completes no reply. Counting all input was rejected, because a node that only sends errors
would keep its clients.

Test: `TestWatchReceivesLargeEventOverSlowLink`. Cost: not measured.
