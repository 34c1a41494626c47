# Work for clients without a token

security-2 was found by an independent model-run test of the network protocols.

**Symptom.** 2,000 connections with compressed health checks delayed the reads of a valid client by up to 10.6 s.

**Cause.** connect decompresses all of an oversized request to report its size, here 3.5 MB from 3.5 kB. Only HTTP/2 paced calls without a token.

**Fix.** Decompression stops at 16 KiB for health, reflection and `Watch`. HTTP/1 has the rate of HTTP/2, and RESP input without a valid token is limited to 1 MiB/s. The slowest read in the same case now takes 0.3 s.

**Tests.** `TestHealthCheckIsDecompressedOnlyUpToItsLimit`, `TestHTTP1RequestsWithoutATokenArePaced` and `TestInputBeforeAuthIsPaced`. All failed before.

**Cost.** During a flood, a health check that reuses an HTTP/1 connection waits. The first request of a connection does not.
