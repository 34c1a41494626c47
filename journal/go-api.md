# The Go transaction API

`RunTransaction` with one `GetMany` and a few `Put` calls is the path of every benchmark
transaction. It must copy what the caller passes, because game code reuses buffers, and it must
read its own writes. Figures are from `BenchmarkTxn`, which has a backend that does nothing, on a
32-core VM.

## Memory of an attempt

| Design, 12 keys read and 6 written | Time in three alternating runs | Allocations |
|---|---|---|
| A new arena and new slices for each attempt | 10.3, 7.7, 7.6 µs | 19, 7,820 B |
| The same from a `sync.Pool` (chosen) | 1.0, 0.9, 0.8 µs | 2, 368 B |

At 180,000 tx/s the difference is 1.2 cores and 1.3 GB/s of garbage. Two things are not pooled:

- The `Txn` itself. A caller that keeps it after the function returns then panics, instead of
  writing into another player's transaction.
- The keys of the returned items. If they shared the read set's bytes, a caller that edits
  `item.Key` in place would silently change which keys are validated.

Buffers are dropped instead of reused after a failed call, whose transport might still hold them.

## Reading own writes

Most transactions read first and write afterwards, so the index of writes (two B-trees: keys and
merged deleted ranges) is built only by a read that follows a write, and then incrementally.
Searching the mutation list for each read would be quadratic. Alternating `Put` and `Get` takes
0.40 to 0.55 ms for 500 keys and 4.1 to 5.8 ms for 5,000. A property test compares every read and
scan page with serial execution.

A read after an `Add` that fails on the snapshot has no value to return. The attempt ends there with
`StatusConditionFailed` and no commit, which is serializable at the read version.

## Retries and unknown outcomes

- The retry timeout starts at the first lost attempt. The common path then reads no clock, and an
  attempt whose snapshot expired after 5 s still gets a retry. It is an option and not a context
  deadline, because a deadline costs a timer and can cut a commit off, leaving its outcome unknown.
- The node and the `Dial` client already resend for 5 s. After that, `RunTransaction` calls
  `GetOutcome`: it is small, has its own allowance under overload, and is always final.
- `ErrUnavailable` alone cannot tell a failed read (no effect) from a failed commit, so
  `ErrOutcomeUnknown` marks the one case that needs care. Such an error never also matches a
  refusal such as `ErrOverloaded`. `ErrIDExpired` on a commit counts as unknown: an earlier send
  may have committed.
- The idempotency key goes with the first point read. A function that only scans and then fails
  gets one extra read, so a successful inventory transaction pays no round trip for the check.
- A transaction with an idempotency key commits even without mutations. Otherwise an operation
  that found nothing to do could do something when it is repeated.

## GOMAXPROCS

`Config.MaxProcs` is off by default because the setting belongs to the game server. Its purpose is
to stop hundreds of mostly idle processes from waking extra scheduler threads. The benchmark's
workers apply the same policy through `OnSequencing`. Its gain was not measured here by itself.
