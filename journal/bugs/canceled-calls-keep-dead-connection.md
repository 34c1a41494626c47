# C# never closed a dead connection while its calls were canceled

Found by an independent model-run test of an [attempted fix of slow uploads](slow-upload-beside-watch.md), which caused it. Never released.

**Symptom.** The only endpoint was a load balancer, and the node behind the connection stopped. Four workers that canceled their calls after 1 s had no success in 60 s.

**Cause.** While a call with a timeout above 3 s was pending, only such a call could close a silent connection. With one endpoint every call has that timeout, and each was canceled first. The probe that follows a canceled call could no longer close the connection. C++ had the same rule, but cannot cancel calls.

**Fix.** The rule is removed from both libraries. The workers recover after 2.8 s.

**Test.** `TestCanceledCallsCloseSilentConnection`, which failed before.

**Cost.** A watch interrupts slow uploads again, as in 90a87b3.
