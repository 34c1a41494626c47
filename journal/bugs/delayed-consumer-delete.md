# A delayed `DeleteConsumer` deleted the next consumer

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** `Dial` repeated a deletion on a second node while the first was paused, and then created the consumer again. The resumed node deleted that one in 12 of 16 rounds. A delayed creation likewise restored a deleted consumer.

**Cause.** Each node committed the request under an ID of its own.

**Fix.** Both requests take a transaction ID, which `Dial` and the libraries keep for all attempts. A node commits only with it. A creation that finds the consumer aborts the ID. If the ID is decided without effect, the client gets `ID_REUSED` and tries up to three more. A delayed deletion does not end the recording of a newer consumer.

**Rejected.** A condition on the definition that the node reads: the delayed request reads the new one.

**What remains.** A caller of gRPC, HTTP/JSON or RESP that sends no ID has no protection. A delayed `Consume` can still join or leave, which delays changes and loses none.

**Tests.** `TestDelayedDeleteKeepsTheNextConsumer`, `TestDelayedCreateDoesNotRestoreADeletedConsumer`.

**Cost.** Creating a consumer that exists takes an outcome query, and a deletion one scan. The libraries request an ID first.
