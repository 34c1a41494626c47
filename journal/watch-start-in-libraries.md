# A watch missed commits made after the call had returned

`data-13`. Found by an independent model-run test of the client libraries.

In Python and C#, a watch without a version delivered 0 of 20 commits that followed the call, because the iterator sent
its first poll only when it was advanced. In C++ the poll was only queued, and failed over after 3 s, while a commit did
so after 0.5 s.

Python's `watch` now waits for the first mark. The C++ and C# calls must not block, since they can run on the client's
own thread or on a game's main thread. They register the watch instead. A commit that finds a registered watch without a
version first reads the current version for it, and fails without effect if it cannot. C# also starts that read at once.
The watch begins at the lower of that version and its first poll's.

What remains in C++ and C#: a commit of another client can precede the start until the first mark has arrived. A call
that returns before any round trip cannot order itself against another process, so the first mark is the completion of
these calls. Starting at the last version that the client has seen was rejected: a new client has none, and an old one
can be truncated. Holding commits until the first poll is answered was rejected because a refused watch would stop them.

Tests: `TestCases/commit-after-watch`, `test_watch_has_the_commit_that_precedes_its_first_iteration`. Cost: Python's
`watch` blocks during an outage, as its first iteration did. One more read per C# watch and per commit that races with a
start, and one more queued task per C++ commit; not measured.
