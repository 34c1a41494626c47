# A canceled call sent all other calls to the next node

`canceled_call_changes_endpoint`. Found by an independent model-run test of the client libraries.

With the second endpoint paused and one cancellation per second, 38 to 49% of unrelated transactions took over 450 ms.
Go and C# treated a cancellation as a failure of the node.

Ignoring cancellations would keep callers whose deadline is below 500 ms on a silent node for ever. A cancellation
therefore starts a probe of that node, at most one at a time, and only a failed probe changes the preferred endpoint. In
C#, a cancellation also no longer closes a connection that had been idle.

Test: `TestCanceledCallLeavesOnlyASilentNode`. Cost: one read of no keys after a cancellation, and callers with short
deadlines leave a silent node 500 ms later.
