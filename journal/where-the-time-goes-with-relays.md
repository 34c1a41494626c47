# Where the time goes with relays

## Question

Relays on the hosts, entries to all log replicas and reads from the log's recent writes are in, with pacing that follows the load.
On one machine a packet costs almost nothing and the delay is fixed. On separate machines the delay grows with a machine's packet
rate, and the probe collapsed there without pacing. So one machine cannot answer this:

At the brief's size, does the new path lower p50 and p99 against `97845f1` on the same machines, does its pacing hold, and which
phase is the longest now?

The smallest cluster for that is the brief's: 3 log machines and 12 stores of 8 vCPUs, and 18 hosts of 4.
