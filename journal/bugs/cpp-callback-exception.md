# An exception from a C++ callback ended the process

Noted by a model that read the code.

**Symptom.** `std::terminate` after an exception from any callback other than a transaction's function and reads.

**Cause.** Nothing caught it on the client's thread.

**Fix.** Each callback is wrapped where the API receives it. An exception ends its watch, scan or read with `FUNCTION_FAILED`. One from `on_result` or `on_error` has no receiver, and is printed to stderr.

**Rejected.** A handler around the event loop would leave the interrupted connection without a pending read.

**Test.** `TestCases/callback-exception`, which failed before.

**Cost.** One more allocation per callback.
