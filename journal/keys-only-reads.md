# Reads without values

`DEL`, `UNLINK` or `EXISTS` of 1,000 keys with 40 kB values was refused, because their read exceeded 32 MiB.

| Option | Assessment |
|---|---|
| Split such a read into parts at one version | It still moves 40 MB for a count. |
| The summaries that the sequencer reads | They cost a SHA-256 of each value, and bypass the admission of cache misses. |
| **A flag that omits the values and keeps versions and deadlines** | Chosen. A store of protocol version 5 ignores it, and the node then drops the values. |

Values are stored with their keys, so the bundled store still reads them from its disk or its cache. Therefore the small lane takes
4 MiB of them, and a scan's page still ends after 4 MiB of stored rows. On PostgreSQL the values of keys stay on the server, and those
of a scan reach the gateway.

A RESP transaction that needs some values reads all keys without values first, and then the others at that version. In the opposite
order the second read could show an expired key, because only a fresh read waits for its deletion. With up to 16 needless values it makes
one ordinary read instead, which keeps `WATCH` with `GET` at one round trip.

A Lua script still gets the values of all its declared keys, since only its execution shows which it needs.
