# Journal

One file per design decision: the problem, the options with their numbers, the choice, and what
failed. Figures here describe the commit and machine that they were measured on; the current ones
are in [docs/performance.md](../docs/performance.md).
