# A stack overflow in a tail call crashed every sequencer

Found by an independent model-run test. f1e70ea4 has it too.

**Symptom.** One script ended the store that ran it, and then the standby that took over, with `index out of range [-1]`.

**Cause.** gopher-lua resets the program counter before it grows the stack for a tail call, so it panics when it looks up the line of the overflow. `PCall` recovers, builds a stack trace, and panics at the same index outside any `recover`.

**Fix.** The hook checks the room before a tail call. `execute` also recovers from any panic, fails the script and discards the interpreter.

**Tests.** `TestStackOverflowInTailCallFailsTheScript` and `TestPanicOfInterpreterFailsOnlyTheScript`.

**Cost.** One deferred function per call.
