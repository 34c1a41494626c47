# TLS identities and tokens

Four hundred game servers with short-lived addresses are nodes, any of them can become the
sequencer and accept connections, and operators restart them twice a week.

| Option for internal links | Consequence |
|---|---|
| A certificate per machine, checked against the dialed host | Every new game server needs the authority's key or an issuing service. |
| Any certificate of the authority | A company authority would admit all of its other services. |
| One fixed DNS name in the certificate, checked by both sides (chosen) | One command makes everything, and per-machine certificates still work. Members can impersonate each other, but each has full access anyway. |

Go's built-in verification cannot reload its authorities in a client configuration, so both sides
verify in `VerifyConnection`. Session tickets are off on internal links, so every connection presents
a current certificate.

Files are reread on use, at most once per second, and compared by content. A timer or a watcher
would wake hundreds of idle processes, SIGHUP belongs to the game server, and modification times
miss a swapped symbolic link with a preserved time. The first version set the expiry metric at a
reload; a process without new handshakes would have kept alerting after a renewal, so a scrape now
counts as a use.

Tokens are stored as digests, so the file is not a secret and a lookup's duration reveals nothing.
`GetOutcome` needs `read-write`, because it aborts an undecided transaction. The admin listener
stays plain HTTP on loopback even with TLS on, so that restart scripts need no authority file.

A walk through the operations page found that `seqkv status --ask-stores` opened an ordinary store
client, which waits for a store that can serve. It failed exactly when it was needed, before `init`
and while replicas await their peers. It now asks without that wait.

## Least privilege

A game token could empty the database without a log line, and a game server's certificate could remove
stores or take a backup.

Every front end calls one `frontend.Session`, which looks the token up on each call. Checking at
connection time would be cheaper by a map lookup, but a revoked token would keep its open RESP and `Dial`
connections. Read sets and conditions are checked like writes, because a conflict or a failed condition
reveals a key's state. A scan outside the prefixes is refused instead of clipped: its `covered` range
would otherwise claim keys that it did not read.

| Mark of a node certificate | Consequence |
|---|---|
| An organizational unit or an extension beside the cluster's DNS name | An older store ignores it and grants everything, and the holder can pose as a store. |
| Another DNS name (chosen) | An older store refuses the certificate. Dialers still require the cluster's name, so a node cannot accept links, which it needs to only before cluster version 4. |

Services refuse node certificates unless they are registered with `HandleNodes`, so a new one is closed
by default. A node can still scan every key and, as sequencer, write any: the certificate protects
membership and operations, not data. The first refusal of `finalize` was an error frame, which the store
client retried for ever; it is now a result.

## Add results and tokens with prefixes

A token for `shop/` saw a transaction's ID in a watch, and its outcome query returned the sum of an add to
`player/bob/gold`. A stored outcome has the index and the number of each add, but not its key.

| Option | Consequence |
|---|---|
| Store the keys in each outcome | A new stored format, larger outcomes for everyone, and existing outcomes still leak. |
| Look the keys up in the change feed | One query starts the feed on a store, and without a feed the log keeps 64 MiB, while outcomes last 72 hours. |
| Omit add results from the queries of such tokens (chosen) | After a lost reply, a client resends its commit to get them. That request has the keys, and its SHA-256 content hash must match. |

## Invalid token files

An invalid file used to leave all previous tokens in effect, so a typo on one line cancelled a revocation on another.
Refusing every token turns a typo into an outage. Applying the valid lines grants too much when the invalid one is a
new token's `prefix=` after a line break. So an invalid file only revokes. A `prefix=` after the comment is refused
instead of applied, because the previous release would ignore it and give that token every key.
