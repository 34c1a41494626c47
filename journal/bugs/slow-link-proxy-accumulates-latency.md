# A test's slow link was slower under load

**Found by** a run of the README's test command beside other load.

**Symptom.** `TestFirstLargeReadSucceedsOverSeparateSlowLinks` failed once with "no answer within 4.995s". Its link is specified to take 4 s.

**Cause.** The test's proxy slept after each 16 KiB, so the scheduling latency of about 200 wake-ups was added to the transfer time. Beside 40 busy loops on one core, four runs took 4.51 to 4.84 s. The failure itself did not repeat.

**Fix.** The proxy subtracts a late wake-up from its next sleep. The sum of its sleeps is still at least the specified time. The same runs took 4.17 to 4.47 s.

**Cost.** None. No limit or assertion changed.
