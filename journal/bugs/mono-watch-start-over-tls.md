# On Mono, a watch over TLS did not start while the thread pool was busy

Found by an independent model-run test of the [fix of data-13](watch-start-in-libraries.md), which caused it. Never released.

**Symptom.** `WatchAsync` without a version failed after 5 s beside a healthy node.

**Cause.** The call reads its version with blocking I/O, so that it needs no thread of the pool. But Mono's `SslStream` runs the reads of its synchronous methods on the pool, whose threads the callers of `WatchAsync` were blocking.

**Fix.** The connection uses the asynchronous methods of `SslStream`, over a stream that completes each operation on the calling thread.

**Test.** `TestWatchOverTLSStartsWithoutFreePoolThread`.

**Cost.** None known.
