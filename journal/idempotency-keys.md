# Idempotency keys that hold ordinary data

## Problem

`put order/1 sword` followed by a payout with the idempotency key `order/1` answered `STATUS_DUPLICATE`, and the payout was dropped. The sequencer only checked that the key exists. It sees values as summaries, and the summary of a 36-byte ID is a SHA-256 prefix like that of any value over 20 bytes, so the summary cannot tell an ID from data.

## Options

| Option | Why not, or why |
|---|---|
| The node reads the key after a duplicate | `GetOutcome` has no key, so it still says duplicate after a timeout. Kept only for sequencers of protocol version 3. |
| Tag IDs in the summary | Stores of two releases would summarize one value differently, and value conditions would fail. |
| Prefetch every idempotency key in full | A batch of 2,048 could read 512 MiB, and every batch would need more requests. |
| Check that the stored ID has an outcome with the key's version | Also catches data that is a UUIDv7, but the answer would change when the outcome expires, and keys copied to another cluster would become errors. |
| A second prefetch of the keys that exist, 64 at a time | Chosen. New keys and duplicates of commits in the conflict window cost nothing more. Other duplicates delay their batch by one read per 64. |

The outcome is `STATUS_CONDITION_FAILED` with a new failure reason. A new status would need a cluster version; the first release decodes any reason, and reports "no effect".

## Limits

- Data that is itself a lower-case UUIDv7 has the stored format of an idempotency key and makes a duplicate. In the few milliseconds before such a put is durable, the sequencer cannot read it and reports ordinary data.
- Under a sequencer of protocol version 3, outcome queries say duplicate, and so does a commit whose key was rewritten between the verdict and the node's read.
