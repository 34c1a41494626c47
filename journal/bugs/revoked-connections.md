# Connections of a revoked token kept clients out

security-7 was found by an independent model-run test of the network protocols.

**Symptom.** 4,096 idle RESP connections of a revoked token excluded every valid client.

**Cause.** The connection limiter marked a connection as authenticated for good, on HTTP too.

**Fix.** It keeps the last accepted token of each connection, and at the limit closes those whose token is revoked. Taking the authentication away from an open RESP connection was rejected: if a token came back between a refused `MULTI` and its commands, they would run outside the transaction. So `PING` still works there.

**Tests.** `TestConnectionsOfARevokedTokenDoNotExcludeClients`. Its first form passed without the fix, because a dropped connection can still get one response. It now makes 1,000 requests, and fails without the fix.

**Cost.** One comparison of tokens per HTTP request.
