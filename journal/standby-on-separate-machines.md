# A standby on separate machines

## Question

On [one machine](standby.md#results), the primary's p99 was 1.3 to 2.0 times as high with a standby, and up to 7.8 times during a catch-up. Both clusters shared
its cores and its disk. How much of that remains when they share only a link with a round trip of 80 ms, and how fast is the catch-up then?

## Method

Model-run on 2027-01-10 on 13 VMs of 8 vCPUs: three for the primary's log, three for its shards, three for the standby and four for the load,
each with a relay. The data is 500,000 players of `trade`. One load runs throughout: without a standby, during the copy, and through three cycles
in which the standby follows, is paused with `SIGSTOP`, and catches up. Two switches and a promotion follow, each timed by a client that
commits in a loop. The network is a tunnel in user space, and the hosts withheld up to 1.9 of a machine's 8 vCPUs.

## First run

At `f382d19c`. Two load machines started before all players were loaded and ended, so the rate was **30,000 tx/s**.

| | Cycle 1 | Cycle 2 | Cycle 3 |
|---|---|---|---|
| Primary's p99 while the standby follows, ms; 26.6 and 22.3 without one, and 30.0 during the copy | 36.9 | 32.1 | 32.3 |
| While it is stopped | 22.5 | 27.1 | 33.8 |
| While it catches up | 21.3 | 31.4 | 20.1 |
| Lag at p99, upper bound of its bucket, ms | 160 | 160 | 160 |
| Catch-up, versions per second | 111,000, and 187,000 at best | 71,000 | 63,000 |

The switches stalled commits for 0.30 s each, and the promotion for 4.6 s.

- **A catch-up did not raise the p99,** unlike on one machine. The rows with a stopped standby, which costs only the retention, vary by 1.5 times, so
  this network cannot resolve 1.1. The rows with a following standby are 1.2 to 1.7 times those without one, although they have less of the feed's work.
- **The feed took 0.2 cores on each follower of the primary's log** during a catch-up, half of it to read the log. The standby's requests for
  [cache lists](standby-copy.md#warm-caches) took 0.08 cores on the stores with shards.
- **The catch-up was flat at 70,000 per second, with 2 of 8 cores busy.** The guess was a window of the link. But the standby's log had the events
  uncompressed, about 950 bytes per transaction against 420 on the link, and its leader sent them to two followers. One of those fell behind, and its
  storage and its index of recent writes then fetched every batch again from a peer. The slow cycles had as leader the machine that fell behind in the
  fast one. So the limit was probably that machine's network; its bytes were not recorded.

The events are now [compressed](standby.md#bytes-in-the-standbys-log) in the log.

## Second run

At `708d2d40`, with **60,000 tx/s** and pauses of 25 s. The hosts withheld up to 3.9 vCPUs of the primary's log machines. The check passed, without the scan.

| | Cycle 1 | Cycle 2 | Cycle 3 |
|---|---|---|---|
| Primary's p99 while the standby follows, ms; 247 and 219 without one, and 101 during the copy | 82 | 520 | 262 |
| While it is stopped | 150 | 1,925 | 66 |
| While it catches up | 426 | 93 | 46 |
| p50 in those three rows; 27 and 19 without a standby | 15, 17, 30 | 16, 17, 16 | 20, 16, 13 |
| Lag at p99, upper bound of its bucket, ms | 160 | 226 | 226 |
| Catch-up, versions per second | 224,000 | 231,000 | 221,000 |

The switches stalled commits for 0.38 and 0.30 s, and the promotion for 4.7 s. The catch-up now has 3.7 times the commit rate. The p99 varies by 29 times among the rows in which the standby
does nothing, so these machines show neither a cost nor a bound of 1.1 times. The two clusters took 30 core-hours.
