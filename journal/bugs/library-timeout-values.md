# Unlimited retries were off, and a handler's TimeoutError was swallowed

`promise-10`. Found by an independent model-run test of the client libraries.

`milliseconds::max()` overflowed the C++ deadline, and C#'s `Timeout.InfiniteTimeSpan` is -1 ms, so both gave up after
one conflict. C++ now compares elapsed milliseconds, and C# treats that value as unlimited.

Python took a `TimeoutError` from a signal handler for that of a socket, and went on. It now passes on one without
`errno` unless it has a socket's message and the attempt's timeout has passed. Inspecting the traceback was rejected,
because a library that replaces sockets raises their timeouts from its own modules. A handler's error that ends with
"timed out" and comes no more than 50 ms before the attempt's timeout is still taken for the socket's.

Tests: `TestCases/unlimited-retries`, `test_timeout_error_of_a_signal_handler_ends_a_commit`. Cost: none expected, not
measured.
