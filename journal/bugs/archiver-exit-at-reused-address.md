# The archiver exited when a removed store's address served another cluster (outage-26)

Found by an independent model-run test of backups.

**Symptom.** At its next base the archiver exited with `belongs to cluster`, although its own cluster was healthy.

**Cause.** `Client.ReadPages` drew from the configured addresses too, and a refused handshake was `INCOMPATIBLE`, which callers
take as final. The sequencer's lease and commit links had the same rule.

**Fix.** Once a client knows its cluster, another cluster's refusal is `UNAVAILABLE` on every link. `ReadPages` draws only
from the stores of the view.

**Test.** `TestAddressOfOtherClusterIsNoFinalError`.

**Cost.** None known; not measured.
