# Suspected bugs without a test

Models noted these while reading the code or in single runs. None has been reproduced or refuted on the current code.

## Limits of clients

- suspect-19: the drain buffers of many partitions may exceed the memory budgets.

## Outages

- suspect-20: with two of three stores running, commits stop after a second crash within `--rebuild-delay`.
- suspect-21: SIGTERM stops a store after 55 s even if that is unsafe, and `/readyz` can lag a failure by 2 s.
- suspect-22: a malformed batch from a faulty sequencer stops every copy.
- suspect-27: five replicas that lose a zone of two may need an operator after a restart.
- suspect-31: in an upgrade, a node of b5e2587 loses requests to resend.
