# Failed scripts enlarged the Lua stack

Found by an independent model-run test.

**Symptom.** One script failed 62 times with `registry overflow`, and then committed.

**Cause.** gopher-lua enlarges a full stack by one value to push its error, and the runtime keeps its state between calls.

**Fix.** `restoreStackLimit` cuts the stack back after each call. That covers any error on a full stack, which a check of the message would not.

**Test.** `TestStackLimitIsIndependentOfEarlierCalls`. Its first form passed without the fix, because a call that overflows leaves the stack below its limit. Only pushing one value at a time fills it.

**Cost.** None measured.
