# Scripts in the sequencer

## Problem

A read-modify-write of one key commits once per round trip: 482 per second on one machine, and about 50 at a round trip of 5 ms. Conditions and adds avoid that, but cannot express an auction or a numbered sale. The sequencer already shows each transaction the writes of earlier winners, so it can run the logic itself. It is also the one thread that every commit needs, so a script must be bounded before it runs.

## The interpreter

Two libraries could be measured. arnodel/golua, htcom-code/lua-pure and akzj/go-lua were not available to the build; the last two advertise limits of their own, and are worth another look.

Times are the best of three on a shared machine. The hook is an empty one before each instruction.

| | yuin/gopher-lua 1.1.2 | Shopify/go-lua of July 2025 |
|---|---|---|
| Language | 5.1, as in Redis | 5.2 |
| A ledger script, without and with the hook | 0.7 and 1.4 µs, 4 allocations | 1.5 and 3.5 µs, 18 allocations |
| 10,000 additions, without and with the hook | 0.39 and 0.83 ms | 0.98 and 1.29 ms |
| Instruction limit | Only through `context.Done` | A count hook |
| Memory limit, concatenation, `string.rep` | None | None |
| Table growth | `t[6e7] = 1` appends 60 million nil values in one instruction | Not examined |
| Patterns | Backtrack without a limit | `match`, `gmatch` and `gsub` are missing |

gopher-lua is faster and has the dialect of Redis. Neither bounds memory, so the bounds are ours.

### Metering

| Option | Result |
|---|---|
| A timeout | Not tried. One instruction or one pattern cannot be interrupted, memory is spent first, and the simulation would not replay. |
| Rewrite the syntax tree so that each costly operation calls a function | Not built. Comparisons, table reads with long keys and `#` are all linear in something, so nearly every operator would become a call. |
| **Decode the next instruction in the hook** | Chosen. `Done` reads the private program counter and charges by opcode and operands before the instruction runs. The fields are found by name and type, and a test fails if an upgrade moves them. |

One unit, the step, covers time and memory. Every library function is ours and charges first. That includes a pattern matcher, because the library's cannot be stopped. There are no metatables, so the hook sees what an instruction will do. There is no `pcall`, because the library closes the upvalues of all frames at an error, after which a closure and its variable diverge.

`BenchmarkLimits` runs 29 kinds of endless work. It found that `gsub` allocated 16 MB at a limit of 200,000 steps, through the growth of its buffer. An empty call first took 3.9 µs and 2.8 KB, because the main chunk built the `arg` table of Lua 5.0. Without it: 0.5 µs and 40 bytes.

### The compiler gives wrong answers

I expected a widely used library to be correct. The first test of `a, b = b, a` returned 2, 2. Random programs were then compared with Lua 5.1, 30,000 per run:

| After | Programs that differ | Cause |
|---|---|---|
| Multiple assignments go through temporaries | 350 | `a = t[1] and a` keeps `a`; `a = (...)` overwrites other variables |
| So do all assignments to variables | 23 | A backward jump to another jump gets a wrong target: endless loops, skipped iterations, panics |
| Each loop starts with a plain instruction; no `goto` | 0, and 0 for a second seed | |

The library also reads `"010" + 1` as 9, which would misread zero-padded numbers, so strings have our arithmetic. `TestProgramsEqualValkey` keeps the comparison.

That generator lacked whole constructs. Reading the library's compiler found more, which `TestConstructsEqualValkey` now compares:

| Construct | Wrong answer | Now |
|---|---|---|
| `break` out of a nested block whose variable a closure has captured | The closure reads and writes the next variable in that register | An unreachable closure makes the loop close its upvalues |
| `for k, v in next, t` | The control variable is a stale register, so elements are skipped | The three values go through temporaries |
| `{"sword", "shield", owner = f()}` | The owner is also element 3 | The call is adjusted to one value |
| A key or a final call after 50 elements | Earlier elements are overwritten | Refused; moving the field would change the order of evaluation |
| `local f = function() return f() end` | The inner `f` is the new variable | A second expression follows |
| `0010`, `1e999` | 8, NaN | The literal is rewritten |
| `for i = 1, ARGV[1]` | An error | The hook converts the strings |
| `1234567.5`, `0.1 + 0.2` as text | `1.2345675e+06`, also in stored values; `0.30000000000000004` | As in Lua; stored values keep all digits |
| `%5s` and `%.2s`, `tonumber("-0x10")`, `math.log10(1e15)` | Runes instead of bytes, `nil`, not 15 | As in Lua |

With these constructs in the generator, 15,000 programs had no difference, nor had 500 random patterns. Two differences stay: Go's `math.Pow` is not correctly rounded, and negative zero prints as `0`. Each method found faults that the other had missed, so more may remain.

### Our own compiler

More did remain: an [iterator that starts with a call](bugs/script-iterator-miscompiled.md), and then `("a").b = 1`, which assigned to a field of the first local variable. The lexer also refused valid programs, and no rewriting could reach that. So the rewriting, the library's parser and its compiler are gone. `lexer.go`, `parser.go` and `codegen.go` compile in one pass for the same interpreter. They allocate registers as the reference implementation does, so the order of evaluation is equal where the manual leaves it open.

| Fault of the interpreter | What the compiler does |
|---|---|
| `VARARG` clears all higher registers | It always writes to a new register, like a call |
| `TAILCALL` drops the callee's last register | Each function has a spare one |
| Arithmetic has Go's remainder and power, reads `"010"` as 8, and turns negative zero into 0 | A `NOP` precedes each arithmetic instruction, and the hook executes that in its place |

Compilation now takes linear time: at most 8 ms for 16 KiB instead of 51 ms (`BenchmarkCompile`, on a busy machine). The exception is a source full of subnormal numerals, which is charged for them. The figures under [Compilation](#compilation) are from the earlier compiler.

## The batch has the writes

The alternative is that every store and the standby run the script. They would need its input values, and two releases would have to agree on every detail of Lua. Instead the writes follow the entry's result in `Batch.results`, and `store.Changes.Expand` yields them, also for a store that was not sent the entry. Storage, watches, the archive and the index of recent writes needed no change. The cost is that every store receives the writes of all scripts, as it does the results of adds.

The outcome has the result and the declared keys, for the check of a token's scope, but no writes.

On the network a script is a mutation, not a field of the request. An older node ignores an unknown field and would commit the rest of the transaction, but it refuses an unknown mutation.

Each entry carries the source, about 160 bytes for the ledger. A digest would need a protocol for a sequencer that lacks the source. It was not built, because the goal is met without it: the ledger sends 760 bytes per transaction over all links.

## Full values

The sequencer gets digests of values above 20 bytes. Sending it all values would multiply its stream for every workload.

A script's values are therefore found by digest, in a cache of what scripts have read and written, or in the prefetch. That needs no invalidation. If a plain put has written the key since the prefetch, the value is nowhere, and the script is deferred. A key that gets such a put in every batch would starve its scripts, so younger puts wait for the resend. With 32 clients that run a script on one key, on a shared machine:

| Clients that put long values | Scripts per second, p99 | Puts per second, p99 |
|---|---|---|
| 0 | 2,832, 19 ms | |
| 1 | 2,523, 29 ms | 93, 23 ms |
| 8 | 1,617, 54 ms | 373, 51 ms |

## The share of the serial stage

A single budget for all scripts would let one endless script starve the ledger. So each script has 2,500 free steps, and only the rest comes from a token bucket. A script that finds it empty is interrupted, which has no effect, and is asked to resend later.

Two things failed:

- Each waiting script first had its own release time. Resends that lost again all got the same one, and came back together: twice the intended work. The queue is now paced when it releases.
- A full queue first gave `STATUS_ABORTED`, which libraries retry at once. 600 endless scripts per second made up to 112 attempts each, and the p99 of trades on four cores rose from 8 to 81 ms. The abort is now stored with a marker, and a commit reports it as `OVERLOADED`: 19 ms. A refusal without an outcome would be wrong here, because another copy of the entry could commit.

## Compilation

The bucket bounded the mean cost of compilation, but one source of 16 KiB still held the serial stage for up to 66 ms.

| Option | Result |
|---|---|
| A lower limit for sources | Not tried. It would have to be about 2 KiB. |
| Compile where entries are decoded | Not tried. The entries of that stream would wait behind it. |
| **Compile in a goroutine while the script waits for the bucket** | Chosen for a compilation above the 100,000 steps of a call. It is charged first. The serial stage takes the result only when the bucket has regained those steps, about six times the duration of the slowest source, so it needs no new event and decides the same in each simulated run. If the goroutine is late, the stage waits for the remainder. |

The price is that the first call waits for those steps: 330 ms for 16 KiB. Pacing its resend like that of any other script charged it twice, and the queue then took more than 2 s to drain.

Two clients sent `EVAL` with a new source of 16 KB in each call to `seqkv dev`, on four cores of a busy machine. A third sent 200 `INCR` per second through the same node, which also compiles each source to check its syntax. Old and new were alternated; the values are the p99 of `INCR` in ms.

| | In the serial stage | In a goroutine |
|---|---|---|
| No scripts | 5.4, 2.2, 5.1 | 4.1, 2.3, 13.0 |
| New sources of 16 KB | 63.8, 57.5, 51.8 | 11.7, 13.3, 13.3 |
| The same with `GOMAXPROCS=4` | 86.0, 86.9, 61.2 | 32.9, 8.1, 6.6 |
| New sources of 200 bytes, `GOMAXPROCS=4` | 5.6, 12.8, 3.2 | 5.6, 12.4, 14.1 |

The cause of the remaining delay was not found. A full cache also used to drop all programs, so that a frequent script had to queue behind such a client for its own compilation. Programs with one call now go first.

## Figures

One VM with 32 cores, three stores, 8 s per run, `seqkv bench --players 100000`. The two settings of the bucket were alternated. Values are p99 in ms; the first run of the first column was disturbed.

| Case | 20 million steps per second, burst 100,000 | **10 million, burst 50,000** |
|---|---|---|
| `--workload trade --nodes 64 --relays 4 --rate 20000` | 38.0, 7.7, 7.6 | 8.8, 7.3, 7.0 |
| As many trades beside 20,000 `ledger` scripts per second | 20.9, 10.4, 9.9 | 10.4, 9.3, 9.4 |
| As many beside 1,000 `endless-script` per second | 11.2, 10.5, 9.6 | 9.1, 9.0, 8.7 |
| `--workload ledger --nodes 400 --relays 8 --rate 100000` | 125.5, 15.8, 15.3 | 14.2, 19.1, 14.3 |

The goal for trades is 1.25 times. Beside endless scripts they have 1.04, 1.23 and 1.24 times. Beside the ledger they have 1.18, **1.28** and **1.35** times; those scripts never use the bucket, and double the number of commits.

On four cores of a busy machine:

| Case | Result |
|---|---|
| Serial stage per ledger script (`BenchmarkScripts`) | 3.9, 3.9, 3.1 µs; 7.6, 8.8, 7.7 µs if it rewrites a JSON object |
| `--workload auction-script --nodes 4 --rate 2000 --node-delay 5ms` | p50 8 ms; slowest bid 40, 80, 62 ms; none failed |
| The same with 2.5 ms on the packets of both nodes and stores | p50 19 to 21 ms; slowest bid 39, **143**, 96 ms |
| A script at its limit (`BenchmarkLimits`) | Up to 2.7 ms |
| Compiling 16 KiB (`BenchmarkCompile`) | Up to 16 ms, and 51 ms for 3,500 different constants |

### Against Valkey

On the quiet machine, alternated. Valkey had a primary and two replicas with `appendfsync always`, and each of 400 clients sent some scripts and then `WAITAOF 1 1`.

| System | Per second | p50, ms | p99, ms |
|---|---|---|---|
| seqkv, 200,000 offered, which is not its limit | 199,969, 200,081, 200,887 | 9.6, 11.1, 8.8 | 29, 41, 31 |
| Valkey, one script per wait | 2,019, 2,021, 2,059 | 14, 15, 15 | 1,700 |
| Valkey, 16 per wait | 70,422, 60,524, 76,426 | 51, 61, 47 | 740 |

Valkey's runs lasted 2 s and had no warm-up. Each had a long stall, presumably while the replicas began their files, so its rates are too low. From the medians they would be about 27,000, and 105,000 to 137,000.
So seqkv has seven times the rate of clients that wait for each script, but twice that of pipelining ones is not shown.

Three runs of 12 s at `004fadb9`, on a host that withheld about a tenth of the CPU, gave Valkey 64,410, 75,222 and 87,636 per second with 16 scripts per wait.
Right after each, seqkv committed 104,976, 154,877 and 133,558 of 200,000 offered, and refused the rest: 1.6, 2.1 and 1.5 times. At 100,000 its p99 was 636, 124 and 77 ms.
One key with 20,000 read-modify-writes offered committed 54, 57 and 38% of one client's rate there.

### Trades beside scripts

A later run of `scripts/bench-hard-traffic.sh` had 1.22, 1.18 and **1.33** times the p99. With 20,000 more trades instead of the scripts, one run had 1.53 times. So a script delays the others less than a trade does,
and the doubled number of commits stands in the way. A digest in place of the source was therefore not built.

## What remains

- A client with a new source in each call can use up the bucket. The first call of any other script then waits or is refused, like a costly one.
- The free steps are bounded only per entry, and by flow control like the work of any transaction.
- Pipelined `EVAL` commands of one connection commit one after another.
