# A watch missed commits made after the call had returned

`data-13`. Found by an independent model-run test of the client libraries.

In Python and C#, a watch without a version delivered 0 of 20 commits that followed the call, because the iterator sent
its first poll only when it was advanced. In C++ the poll was only queued, and failed over after 3 s, while a commit did
so after 0.5 s.

Python's `watch` waits for the first mark.

**First attempt in C++ and C#.** The calls did not block, and a commit of the same client first read a version for each
watch without one. A commit of another client could still precede the start.

**No fix without blocking exists.** If the call returns before any message has been exchanged, then a commit just before
the call and one just after it look the same to the client and to the cluster. The watch must deliver only the second.
Starting at the last version that the client has seen was rejected: a new client has none, and an old one can be
truncated.

In an outage the call can therefore only fail, block until the outage ends, or start late and skip commits without an
error, as 90a87b3 did. An unlimited wait would stop a game's main loop, or all callbacks of a C++ client. A callback
must wait too, because it can tell another client to commit.

**Fix.** Without a version, both calls wait for a read of the current version. As in Go, the watch fails if that takes
5 s. The read has its own thread and connection. In C++ the caller can be the client's thread, or hold a lock that a
callback needs. In C# callers can block every thread of the pool, on which asynchronous sockets and timers depend.

**Tests.** `TestCases/commit-after-watch`, `other-client-after-watch`, `watch-in-callback`, `watch-without-node` and
`watch-without-free-pool-thread`; `test_watch_has_the_commit_that_precedes_its_first_iteration`.

**Cost.** Python's `watch` blocks during an outage, as its first iteration did. The C++ and C# calls block for a round
trip. During an outage each blocks for 5 s and its watch fails, where it used to start late. A watch with a version is
unchanged.
