# PostgreSQL: each silent host delays a failover by 2 s

Found by an independent model-run test of clients and connectors. It is open, and 90a87b3 has it too.

**Symptom.** With two of five servers silent, a gateway noticed the new primary after 3.9 s instead of 2.5 s.

**Cause.** The search tries the hosts in turn, each for 2 s.

**Considered, not built.** Concurrent attempts that keep the order still wait for a silent host in two successive searches. Taking the first answer gives up the order, which makes sure that a gateway gets past deposed primaries: they accept connections and confirm nothing.

**Test.** `TestKnownIssueSilentHostsDelayFailover`.
