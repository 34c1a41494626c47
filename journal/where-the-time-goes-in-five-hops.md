# Where the time goes in five hops

## Questions

[With relays](where-the-time-goes-with-relays.md), everything waited for the log's machines. Since then any majority confirms reads
and releases verdicts, the copies of a shard pass its stream on, and a throttled leader hands over. Those changes act on the cost of
packets and on unequal machines, which one machine does not have.

1. At the brief's size, what does each change gain by itself, and how far are p50 and p99 from `97845f1` and from the probe? That
   takes 3 log machines and 12 stores of 8 vCPUs, and 18 hosts of 4.
2. Does one log carry 180,000 tx/s from 1,000 nodes, and if not, which machine and resource stop it? The answer decides whether the
   queue partitions can go. That takes 24 stores and 36 hosts.
