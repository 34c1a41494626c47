# Packaging and platforms

**Store restarts in Kubernetes.** A store's `/readyz` fails on all stores while one is down. That suits a
disruption budget, which then allows no eviction, but it rules out three defaults: `OrderedReady` (the first
store is never ready alone), a Service that hides unready pods (the quorum would lose its DNS names), and
`RollingUpdate`, which deletes pods without asking the budget. A `preStop` hook with `cluster can-stop` was
rejected: it only delays a deletion up to the grace period, which SIGTERM does already. The manifest uses
`Parallel`, `publishNotReadyAddresses` and `OnDelete`. This is reasoning from Kubernetes' documented behavior; no
cluster was available. The manifest decoded without error, in strict mode, into the types of `k8s.io/api` v0.30.0.

**Ports of `seqkv dev`.** Fixed offsets (stores at +100, RESP at +200) would match the production ports, but
collide with a second cluster at 7500 and limit the node count. Consecutive ports need only 18 numbers. Saved
ports are skipped, so adding nodes to a directory cannot take a store's permanent address.

**GOMAXPROCS.** Restoring the old number left the runtime's automatic updates off, and two overlapping DBs
restored each other's limit. The runtime does not report whether updates are on, so `saveMaxProcs` infers it. An
application that set GOMAXPROCS to exactly the default gets automatic updates back after `Close`.

**Compatibility tests.** They found no fault. With `wire.ClusterVersion4` patched to 3, which turns the new
formats on before finalization, `TestReleasesOpenEachOthersData/plain` fails: a store of the previous release exits.

**Versions of the client packages.** All three said 0.1.0, whatever the tag. A checked-in number needs a commit before
each tag, and setuptools-scm and MinVer are dependencies that an offline build lacks. So each build asks git for the
exact tag, and `scripts/release.sh` writes the version into its archives. The git directory is named explicitly, so a
vendored copy does not take the tag of the game's repository.

**TLS on Mono.** Its `X509Chain` cannot decode an ECDSA key, so the client alone cannot fix that. RSA is an option
of `seqkv certs` and not the default, because every node would pay for its signatures. A test with a certificate for
another host showed that Mono reports the mismatch as an error of the chain, which the library ignored in order to
check its own authorities. netstandard2.1 has no API for the alternative names, so the library parses them.
