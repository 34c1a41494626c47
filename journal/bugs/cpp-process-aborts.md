# The C++ library aborted the process

`outage-25`. Found by an independent model-run test of the client libraries.

Two exceptions ended the client's thread. Asio opens its own descriptors with the first socket or timer, and throws if
none is free. A transaction function could throw a type that is not an `std::exception`.

The first now fails the attempt with `UNAVAILABLE`, and the call retries. The second gives `FUNCTION_FAILED`. Opening
the descriptors in the constructor was rejected, because it would only move the exception there.

Tests: `TestCases/no-free-descriptor`, `TestCases/foreign-exception`. Cost: until Asio has its descriptors, a call
retries every millisecond.
