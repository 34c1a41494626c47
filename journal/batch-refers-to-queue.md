# A batch refers to the queue instead of repeating it

## Problem

A `trade` has about 650 bytes of values. The enqueue writes them to the log once. A batch that
carried the merged write literally would write them a second time, on three replicas that share one
disk in the benchmark (600 to 950 MiB/s), and the sequencer would receive and send them too.

## Options

| Option | Log bytes per `trade` and replica | Through the sequencer |
|---|---|---|
| Literal merged write, plain keys | about 1,090 + 870 (computed) | about 2,000 |
| Literal merged write, prefix-compressed keys | about 800 + 750 (computed) | about 1,550 |
| Batch is spans and one result per entry; the drain has digests for long values | about 800 + 1 | about 290 |

At 180,000 tx/s the first option writes 1,060 MB/s of log, more than the disk has. The last writes
430 MB/s. It was built first for that reason; the literal forms were never built for the bundled
store, so their rows are arithmetic, not measurements.

## Consequences

- `store.Changes.Expand` joins a batch with its entries. Both backends and every shard use it.
- The results of `add` are both the outcome's detail and the folded values, so they are stored once.
- A value of up to 20 bytes stays in the drain, since that is the longest int64. A longer one becomes
  21 bytes of its SHA-256. The length alone tells the two apart, so a summary is an ordinary entry
  for the same decoder, and a digest can never parse as an integer.
- The store computes the digests while it drains. Computing them on the node would have added 21
  bytes per value (17%) to the log.
- The log cannot be truncated at an entry whose batch is not durable in storage yet.
- Entries, outcomes and read values are flat encodings inside protobuf frames. The content hash
  needs a canonical encoding, which protobuf does not promise, and the flat decoder does not allocate.
