# An evicted HTTP call got a response without its body

Noted by a model in an overload of JSON requests, and then reproduced on real processes.

**Symptom.** 1,200 clients sent JSON reads over HTTP/2, half of them of 4 MiB, to a node with `--api-memory 256MiB`. In 12 s, 15 calls got the status 429 or 500 with an empty body, and so without a reason.

**Cause.** An eviction ends a call's reservation at once, but aborts the call on a new goroutine. If the handler noticed the eviction and returned first, the server ended its response normally, without the bytes whose write had failed. The test shows that this could also cut short the body of a 200, over HTTP/1.1 too.

**Fix.** A read or a write that finds the reservation ended aborts the call itself. The client always sees a reset stream or a closed connection, as it did when the goroutine was first. The same overload then gave no empty body.

**Tests.** `TestEvictedCallGetsNoIncompleteResponse`.

**Cost.** None.
