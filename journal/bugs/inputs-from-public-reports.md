# Inputs that failed, modelled on reports about other stores

All figures are model-run on a busy machine, with old and new alternated.

## Pipelined MULTI blocks

`MULTI` and `EXEC` each flushed the pipeline, so every block took a commit. Now a block without `WATCH` joins the pipeline as one
command, and `+OK` and `+QUEUED` wait behind the earlier replies. An error splits the pipeline only between commands.

A merged attempt that conflicted was halved. A pipeline that alternates a read of a hot key and a blind write conflicts at every
size down to pairs, although none of its commands can conflict alone. It now retries up to three times, which the sequencer
favors, and then runs one command at a time.

| Case, seconds | `97845f1` | New |
|---|---|---|
| 1,000 blocks of two writes | 1.28, 1.15, 1.21 | 0.015, 0.010, 0.015 |
| The same commands without `MULTI` | 0.028, 0.010, 0.008 | 0.030, 0.008, 0.013 |
| 300 such pairs beside four writers of the hot key; one at a time they take 0.75 to 0.89 | 0.41, 0.38, 0.41 | 0.010, 0.008, 0.020 |

## Scans that resend all mutations

The node keeps no state for a transaction, so a library sent all mutations with each scan, and with each read of a written key.
Each library now selects those that overlap the read. The trap is the index of a failed add, which the node counts among the
mutations that it was sent; the library maps it back. No conformance test had scanned by prefix.

A Python transaction that scans and writes 1,500 players took 3.1, 3.0 and 3.3 s, and takes 0.69, 0.63 and 0.70 s.

## TLS reconnects

4,000 clients with a connect timeout of 2 s, an RSA certificate, a listener on two cores, and one connected client:

| | Before | With `tlsgate` |
|---|---|---|
| Longest call of the connected client, ms | 1,078, 2,338, 1,477 | 74, 28, 43 |
| Until all are in, s | 7.2, over 30, 12.1 | 7.9, 7.1, 8.4 |

A semaphore around the signature alone would leave the key exchange unbounded, and one around the whole handshake would let slow
clients hold all slots. So the slot lasts from a read of the ClientHello to the next read or write. The newest goes first, because
in order of arrival an overloaded listener serves only clients that have given up. Neither alternative was built.

The other housekeeping that held up calls was the reload of tokens: once a second, every call waited for the read of the file. It
is now read twice a second, and calls wait only if the value would be older than the promised second.

## Watches and one large commit

The guess was one encoded copy per watch. The heap profile showed the queues instead: 316 of 364 live MB were each watch's own
copy of the event, all duly charged, and the garbage collector's headroom did the rest. The watches of a listener now share one
copy, and the encoded copy is charged too. With 1,200 watches that read nothing and a commit of 3.3 MiB, one run each, the node's
peak fell from 922 to 457 MiB for gRPC, and from 925 to 534 MiB for JSON lines. The budget is 512 MiB.

JSON stayed above the budget because of the garbage of its encoding: a base64 string per value, a buffer that grows by copying,
and another copy for the newline, all before the charge. A large event is now charged first, and encoded and written one change
at a time. On three cores, where the collector has less time, alternating runs peaked at 747 and 773 MiB before, and at 330 and
338 MiB after.

A store still sends the event once per watch, and again to each that was refused and continues from the log.
