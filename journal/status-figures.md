# The figures of `seqkv status`

## Problem

An operator first asks for the rate, the latency, the free disk space and the lag of the archive. Each needed Prometheus, and
with 200 stores the table of stores pushed the health off the screen.

## Decisions

| Figure | Source | Rejected, and why |
|---|---|---|
| Rate, p50 and p99 | The sequencer, in the announcements that it already sends, over 10 s | Nodes see the whole latency, but collecting from 1,000 of them costs with their number. Two samples of the version would make the command take a second. |
| | One observation per batch, weighted by its commits, in buckets 9% apart | The stage histograms count batches, so a stall is one observation however many transactions it delays. Their buckets double, and quantiles of stages do not add up. |
| Lag of the archive | A field of the cluster's state, which the archiver updates each second | The progress that it reports for erasure is in the memory of one store. After a restart, a dead archiver would read as "none", which is the case that matters most. |
| Free space | The reports of the stores; digests omit it, as they do other measurements | |

The latency is that of the oldest entry in each batch, from its enqueue until the batch is durable. It overstates the others
by up to one batch interval, and lacks the reads, the retries and the way between the game host and the log.

A lag of the archive is no warning. An archive that was given up on purpose would otherwise fail `status --check` for ever.
