# A repeated Redis command applies twice

suspect-11. Noted by a model that compared the documents. It stays open, because no fix is possible in the server.

**Symptom.** A Redis client that resends a command after a lost connection applies it twice, as it does with Redis.

**Why no fix is possible.** Two programs ran with redis-py 4.3.4 against `seqkv dev`, through a proxy that dropped the first reply and recorded the requests. One incremented once, with an automatic retry. The other had no retries, and made a second increment after the first had raised. The node received the same bytes from both: `INCRBY gold 1` on one connection, and then on another. The right result is 1 for the first program and 2 for the second, so any server is wrong for one of them.

**Rejected.** Answering an equal command from the record of a lost connection would acknowledge the second program's increment without applying it, which loses data. Refusing writes without an ID would refuse every Redis client.

A node already avoids closing a connection with a command in doubt: it queries an unknown outcome itself, and a shutdown answers the commands that it has received.

**Test.** `TestKnownIssueRepeatedRedisCommandAppliesTwice`.
