# Trailing whitespace in JSON took quadratic time

security-4 was found by an independent model-run test of the network protocols.

**Symptom.** A read of 10,000 keys followed by 15 MiB of spaces took a core for minutes.

**Cause.** `checkBase64Fields` trimmed both ends of the remaining body after each string.

**Fix.** It trims only the start. The request takes 0.2 s.

**Tests.** `TestTrailingWhitespaceTakesLinearTime`, whose 4 MiB took 19 s before.

**Cost.** None.
