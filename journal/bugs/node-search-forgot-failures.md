# A node kept searching among stores that could not serve it

Found by two independent model-run tests.

| Symptom | Cause | Fix |
|---|---|---|
| A store without nodes had sent a node to the relay stores, which were down. After the cluster had replaced them, the node still dialed only their addresses. | The redirect replaced the addresses of a search, which has no deadline. | Each address of a redirect is tried once. The search then continues with its own addresses, and so gets the current redirect. |
| The paths to two of three stores dropped packets above 1,400 bytes. A node alternated between those two and committed nothing. | The heartbeat of a new connection is small and passed, and a search put only the current address last. | Addresses at which the primary link left a heartbeat unanswered in the last 10 s come last, the latest at the end. |

**Rejected.** Appending the search's addresses to a redirect would make a node walk through every configured store before it reaches a relay. Avoiding a silent store in `returnToPreferred` too would keep a node on a slow store for 10 s after two late heartbeats. So a node whose preferred store has the faulty path still tries it every 2 s, which costs one detection each time.

**Tests.** `TestNodeFollowsTheReplacementOfTheRelaysThatItWasSentTo` and `TestNodeFindsTheOnlyStoreWhoseLinkDoesNotStall`, in virtual time.

**Cost.** One map operation per heartbeat. No request is affected.
