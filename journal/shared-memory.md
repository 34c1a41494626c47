# Shared memory between nodes and their relay

## Problem

A game host of 4 vCPUs was 48% busy at 3,300 tx/s, and the hosts that lost CPU to their hypervisor made the tail. In profiles of
`0b95100f` on such hosts, system calls were 36% of a node's CPU and 35% of the relay's. A node's two loopback writes alone were 17%,
because each runs the receiver's TCP stack as well. [The CPU of a game host](host-cpu.md) has the whole picture.

## Options

| Option | System calls per transaction, node and relay | Assessment |
|---|---|---|
| TCP on loopback | 2 writes and 4 reads; 2 and 2 | The former path, and still that of a node in another network namespace |
| A Unix socket | The same, each cheaper | Not built. A read makes the sender's socket writable, which wakes a sleeping Go process for nothing. |
| **Two rings, and a socket for wake-ups** | 2 reads of a wake-up; 2 writes of one | Kept. A busy relay polls the rings, so a node never calls the kernel to send. |
| The same with an eventfd | 0; 2 | Not built. Both sides share its blocking mode, so a peer could block the relay before it has authenticated. |

The rings are a `net.Conn`, so TLS, the handshake, the backlog and every timeout are unchanged. A node finds them under the relay's own
address in the abstract namespace, which has the scope of a loopback port, so there is nothing to configure. The relay creates the memory
and seals its size, each side keeps its own index, and bytes are copied out before they are parsed.

Each direction has its own socket, and the writer's end stays outside the runtime's poller, for the reason in the second row.

Stores do not offer it. That would speed up the benchmark on one machine, and no deployment.

## Result

Model-run on 2027-01-10, on 8 cores of a busy machine: `--nodes 100 --node-cores 4 --rate 15000 --players 100000 --relays 1
--relay-procs 2 --duration 5s`, alternated. CPU is in µs per transaction.

| | Nodes | Relay | Stores | p99 ms |
|---|---|---|---|---|
| `1ecc85a5` | 171, 173, 164 | 75, 74, 73 | 168, 175, 177 | 38, 29, 23 |
| With shared memory | 141, 150, 145 | 73, 70, 70 | 187, 192, 175 | 16, 20, 29 |

I had expected the relay to save 23 µs. It saved 3: most of its write is the interrupt that wakes the node's core, and it spent the rest
on more rounds with the stores, which are not paced on one machine. That probably also explains their higher cost.

With TLS and 4,000 tx/s, a killed, paused and restarted relay stalled its nodes for 53, 76 and 57 ms at most, in two trials each. None failed.
The simulation has no shared memory. `internal/wire` tests it, and `TestNodesOutliveTheirRelayAndReturn` runs on it.
