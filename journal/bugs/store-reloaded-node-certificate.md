# Stores reloaded a node certificate, and then failed every new connection

**Found by** an independent model-run test.

**Symptom.** After a renewal had copied the node's directory to the stores, they stayed ready, but no process could connect. A store also started with such a certificate.

**Cause.** The check of a renewal was the same for all processes, and so accepted what suits a node.

**Fix.** For a store, a certificate without the peer name or without the server usage is an invalid file: it refuses to start, or keeps the previous one and logs the reason.

**Tests.** `TestStoreKeepsItsCertificateInsteadOfANodeCertificate`, `TestStoreRefusesToStartWithANodeCertificate`.

**Cost.** None. The admin listener of a store still reloads such a certificate, which is valid for it.
