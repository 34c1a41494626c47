# A relay leaked closed shared-memory connections

Found by an independent model-run test.

**Symptom.** A relay that had been short of CPU kept 13 mappings, each with two descriptors and a goroutine, after all nodes had exited.

**Cause.** Go's network poller is edge-triggered, and `shmconn.Conn.Read` called `recv` once before it waited. If a wake-up and the peer's close were both pending, it took the wake-up and waited for an edge that had passed.

**Fix.** `Read` waits only after `recv` has found the socket empty. `wire.Poller` is level-triggered, and still calls it once per round.

**Test.** `TestReadDoesNotWaitIfWakeupPrecedesClose`.

**Cost.** One more non-blocking `recv` each time that a node's reader goes to sleep after a wake-up. Speed was not measured.
