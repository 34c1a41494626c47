# What the fixes on the request path cost

Four fixes add work to a request:

| Fix | Work |
|---|---|
| A refusal for a hot key that had a stored conflict | One insertion into a map and one deletion in the relay, per commit with a read version |
| Leaked shared-memory connections | One more `recv` when a node's reader sleeps after a wake-up |
| A job's pause past the deadline | One allocation per network commit with a short timeout. These runs have none. |
| The compiler and the arithmetic of scripts | Each step of a script |

All runs are model-run, on one VM with 32 vCPUs and no other load. `49fc8913` is before these fixes, and `df6db629` has them.
They alternated, and each cell has one value per run. The fixes were not measured one by one.

| Workload | Figure | Before | After |
|---|---|---|---|
| `trade` | p50 in ms | 39.7, 7.5, 7.3 | 8.2, 7.1, 6.4 |
| | p99 in ms | 177, 17.9, 17.6 | 18.6, 16.8, 17.2 |
| | CPU of the machine in µs per transaction | 345, 305, 318 | 317, 317, 313 |
| | Of the relay | 44, 60, 61 | 59, 61, 62 |
| `ledger` | p99 in ms | 8.3, 8.4, 7.9 | 9.6, 8.0, 7.6 |
| | CPU of the machine in µs per transaction | 180, 177, 178 | 173, 173, 170 |

No cost is visible. The first run, before the fixes, was overloaded and had 195 failures; it was not examined.

```sh
seqkv bench --nodes 400 --relays 1 --relay-procs 5 --rate 60000 --warmup 3s --duration 8s --skip-scan
seqkv bench --workload ledger --nodes 400 --relays 8 --players 2000 --rate 100000 --warmup 2s --duration 5s --skip-scan
```

## Scripts at the limit of steps

Arithmetic now runs in the hook, so that it follows Lua. `f1e70ea4` and `ce35cdbc` alternated on the same kind of VM, with
`go test ./internal/script -run '^$' -bench Limits -benchtime 20x` and the `ledger` command above. Cells are in ms.

| Case | `f1e70ea4` | After |
|---|---|---|
| `arithmetic` | 2.9, 3.0, 1.6 | **5.5, 6.4, 4.0** |
| `remainder` | 0.7, 0.8, 0.9 | **4.6, 4.9, 5.0** |
| `loop` | 1.1, 1.2, 1.2 | 1.5, 1.1, 1.7 |
| The slowest case | 3.2, 3.3, 3.4 | **5.5, 6.4, 5.0** |
| p99 of `ledger` | 71, 9.0, 9.2 | 55, 7.7, 7.5 |

So the longest time for which one script holds the serial stage has doubled.
