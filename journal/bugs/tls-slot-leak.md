# Connections without TLS ended all handshakes of a store

Found by two independent model-run tests.

**Symptom.** After a command without `--tls-dir`, or a few HTTP requests to the internal port, a store or relay refused every TLS handshake until its restart. It stayed ready.

**Cause.** `tlsgate` releases a slot at the next read, write or close of its own connection. `crypto/tls` sends no alert for a first record that is not TLS, or after it has received one, and `wire.Conn.Close` closes the socket below the gate.

**Fix.** `Endpoint.Serve` closes the gated connection when its handler returns. The HTTP, HTTP/2 and RESP listeners close the TLS connection or the gated one on every path, so they had no leak.

The gate had also hidden the raw socket from `wire.Adopt`, so each write to a `Dial` client with TLS needed a goroutine, and a close could block for 5 s. `tlsgate.UnwrapConn` returns that socket once no slot can be held.

**Tests.** `TestFailedHandshakesReleaseTheirSlots`, in which the two alerts leaked too although nobody had reported them, and `TestAdoptPutsTheSocketBelowGatedTLS`.

**Cost.** None. Speed was not measured.
