# PostgreSQL: the upgrade of a gateway stopped logical subscribers

Found by an independent model-run test of clients and connectors. [Another fix](last-gateway-starts-no-node.md) caused it. Never released.

**Symptom.** The subscriber of a publication of all tables failed with `relation "seqkv.gateway_addresses" does not exist`, and its slot retained the WAL.

**Cause.** The gateway created a new table and wrote to it. Logical replication does not create tables.

**Fix.** The addresses are the comment of a function, like the runs of the server.

**Test.** `TestSchemaHasOnlyTheTablesOfTheThirdRelease`.

**Cost.** None known.
