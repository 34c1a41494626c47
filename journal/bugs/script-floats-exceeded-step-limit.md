# A document with 33 ordinary floats exceeded the step limit

Found by an independent model-run test.

**Symptom.** `cjson.decode` failed on 530 bytes of numbers such as `-4.371139E-08`, and so did 50 calls of `string.format("%.2f")`.

**Cause.** Each was charged for the worst case, 3,000 and 2,000 steps.

**Fix.** The charge is quadratic in the digits and the exponent, like the conversion with arbitrary precision that it may need.

**Tests.** `TestOrdinaryFloatsAreCheap`. `TestWorkIsBounded` and `BenchmarkLimits` have the slowest numerals.

**Cost.** None measured.
