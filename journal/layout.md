# Splitting the bundled store into packages

## Problem

`raftstore` was one package with one object. `Backend` had 74 methods in 22 files, and the replica, the
storage, the log reader, the monitor and the read execution each held a pointer back to it. Any part could
reach any state, so none could be built without a whole process, and the dependencies were not visible.
The `routing` struct mixed three decisions: who is live and who leads, which entries to admit, and which
copy to read. The freshness barrier was spread over `barrier.go`, `vote.go` and `replica.go`.

## Options

| Option | Result |
|---|---|
| Move the files and give each package one large interface that `Backend` implements | Rejected: the pointer back remains under another name. |
| Give each part its own state, and pass the lower parts as small interfaces or functions | Chosen. `Backend.createParts` builds them in dependency order. |
| Put the barrier in `consensus` | Rejected: two of its three paths need peers and batch positions, which are above Raft. It is the package `barrier`, and its users see a one-method interface. |
| Send the health as a new enum field | Done afterwards, as `Report.readiness`. The two strings that protocol 3 compares are still sent, and are converted once, when an old peer's report arrives. |

`waitlist`, `codec`, `transport`, `datadir` and `admin` were not planned. The first four are used by several
packages that must not import each other, and `admin` keeps the controller out of the composition.

## Decisions

- `routing` became `membership.View`, `partition.Admission` and the router's table. They are three atomic
  pointers instead of one. The table embeds the view that it was built from, so one read never mixes two
  views. The monitor publishes the view last, so a process that reports itself ready already routes by it.
- `membership.Leader` has `IsLocal` instead of a pointer to the replica. That pointer was the only reason
  for membership to depend on partitions.
- The forwarding queue and the read latency moved from the peer to the router, their only user.
- `wal` returns plain contents, from which `consensus` builds its index. The Raft simulator uses `wal.Image`,
  so it still runs the production encoder, decoder and replay.
- The protobuf messages `Holdings` and `Vote` keep their names, because `buf breaking` refuses a rename.

## What still exists more than once

| Mechanism | Why it stays |
|---|---|
| The barrier's three paths, behind one interface | A replica's own read index is the fastest with three stores. The probe saves the other stores a round trip. The read index of a peer serves a store that reaches only followers, and stores of protocol 3 ask for it. |
| Liveness in `consensus`, in `membership` and in a node's link | Raft's must work before there is a topology, and runs on the ticks of a state machine without I/O. A node sees only its own store. Reads, streams, placement and leadership share that of `membership`. |
| Fault rounds in `test/harness` and in the simulation | `test/faultplan` has their common types and the choice of a round. Injecting and healing differ: real heals block and fail, and simulated ones must not wait. |

`deadcode ./...` lists `bench.DialNodes`, `wire.ReadFrame`, `wal.Image` and the faults of `pgcluster`. Tests of other
packages call them, and they need unexported parts of their own. With `-test` it lists nothing.

## Method and checks

The parts were first decoupled inside the one package, where the compiler checks every edit. A program on
`go/types` then moved the files, and exported and qualified exactly the names used across packages.

The golden files are unchanged. The planted bugs "stale read" and "unconfirmed speculative read" are still
found in the first round. An upward import added to `topology` and to `waitlist` fails the linter.
No speed was measured: the read path gains interface calls and one map lookup per forwarded call.
