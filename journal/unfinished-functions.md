# Replies and transaction functions that outlive their call

After `fork()`, Python processes shared pooled sockets, and 524 of 575 committed rows had another key's value. An
`async def` transaction function never ran, yet its idempotency key committed. Every library was checked for both kinds.

| Library | A reply for another request | A function that has not finished |
|---|---|---|
| Python | After a fork, and after a signal handler raised a `seqkv.Error` during a call | Coroutines, generators, futures, iterators, a read on another thread |
| C++ | None, because replies have tags. In a forked child, calls hung. | None, because the commit is explicit. |
| C# | None, because replies have tags. | `async void`, and the `Task<Task>` of `StartNew` |
| Go | None, because frames have request IDs. | A goroutine in a read, whose buffers also returned to the pool |
| TypeScript | None, because each call is an HTTP/2 stream. | It has no transaction function. |

A Python connection is now reusable only after a complete reply and in the process that opened it. Comparing the
process ID was chosen over `os.register_at_fork`, which misses a fork by a C extension that does not notify the
interpreter. A C++ child gets an error instead of new connections, because the parent's thread may have held any lock.

| Option against unfinished functions | Consequence |
|---|---|
| Refuse an idempotency key without writes | That is a valid way to claim an operation once, and partial writes would still commit. |
| Inspect the Python function before calling it | It misses a lambda or a decorator that returns a coroutine. |
| An explicit commit, as in C++ | Complete, but it breaks every existing program. |
| Inspect the result, and fail every later use (chosen) | A task that is neither returned nor reading is found only when it uses the transaction, after the commit. |

An `async void` method reports only to the current `SynchronizationContext`, so the C# function runs in a wrapper of the
caller's. Without a context of the caller, that adds a thread-pool dispatch to each `await`, which was not timed.

For the tasks that this cannot find, see [leftover-task-writes.md](bugs/leftover-task-writes.md).
