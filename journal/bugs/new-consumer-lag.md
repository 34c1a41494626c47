# A consumer after an old version showed no lag

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** A new consumer after a version that was 20 s old had a lag of 8 ms.

**Cause.** Its first position had the time of its creation.

**Fix.** The node reads the time of the next change with a watch. If that fails or takes over 1 s, the lag counts from the creation until the first checkpoint.

**Test.** `TestLagOfANewConsumerIsTheAgeOfItsVersion`.

**Cost.** A creation with `after_version` takes up to 1 s longer.
