# PostgreSQL: each silent host delayed a failover by 2 s

Found by an independent model-run test of clients and connectors. 90a87b3 has it too.

**Symptom.** With two of five servers silent, a gateway noticed the new primary after 3.9 s instead of 2.5 s.

**Cause.** The search tried the hosts in turn, each for 2 s.

**Fix.** It dials all hosts at once, and takes the results in the same order as before. After it has waited for a silent host, it dials again each later one that had refused, because that may have been promoted meanwhile. So each search takes about 2 s for any number of silent hosts. On real servers, the same case took 1.5 s against 3.4 s (one run each).

**Rejected.** Taking the first answer gives up the order, which makes sure that a gateway gets past deposed primaries: they accept connections and confirm nothing.

**Tests.** `TestSilentHostsShareOneConnectTimeout` fails without the fix. `TestSearchFindsHostPromotedDuringWaitForSilentHost` and `TestSearchPrefersFirstHostToFasterOne` cover what the search must keep.

**Cost.** Each search opens one short connection to every host, even if the first is the primary.
