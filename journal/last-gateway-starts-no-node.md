# No node starts on the last of three gateways (open)

Found by an independent model-run test of the fix in [client-used-another-cluster.md](client-used-another-cluster.md), which caused it.

**Symptom.** While two of the three gateways in `--stores` are stopped with SIGTERM, a node does not start. Running nodes continue.

**Cause.** A gateway that stops cleanly deletes its row in `members`, so its address no longer counts for the cluster.

**Not fixed.** Accepting the only cluster that answers would let a node commit to another cluster again. A fix needs a record of stopped gateways, and was not attempted. Start a second gateway, or list only those that run.

**Test.** `TestKnownIssueLastGatewayStartsNoNode`.
