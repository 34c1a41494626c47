# Suspected bugs without a test

Models noted these while reading the code or in single runs. None has been reproduced or refuted on the current code.

## Wrong answers

- A copy that an earlier release left stale is a valid source of imports until it is replaced.

## Limits of clients

- suspect-19: long keys and the drain buffers of many partitions may exceed the memory budgets.

## Outages

- suspect-20: with two of three stores running, commits stop after a second crash within `--rebuild-delay`.
- suspect-21: SIGTERM stops a store after 55 s even if that is unsafe, and `/readyz` can lag a failure by 2 s.
- suspect-22: a malformed batch from a faulty sequencer stops every copy.
- suspect-23: a read error during a repair's excise, or EIO at a start, ends the store.
- suspect-24: the disk reserve can be overshot, also by the sweep of a large expiry index.
- suspect-27: five replicas that lose a zone of two may need an operator after a restart.
- suspect-28: an automatic merge can end a long snapshot.
- suspect-31: in an upgrade, a node of b5e2587 loses requests to resend.
- suspect-32: stores may reject their own cache list with keys of 1 KiB, and failed compactions may retry without a backoff.
