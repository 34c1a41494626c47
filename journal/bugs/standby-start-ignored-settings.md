# `standby start` ignored new addresses and another outcome retention

Found by an independent model-run test.

**Symptom.** All stores of the primary moved while the standby was down. `standby start` with the new addresses exited with 0, and the standby kept dialing the old ones. The command also accepted clusters with different values of `--outcome-retention`.

**Cause.** A repeated `ACTION_BEGIN_COPY` changed nothing. Only the docs required an equal retention.

**Fix.** A repetition stores the addresses, also with `--discard-fallback`. The first start compares the retention of the two stores that it is connected to. A repetition does not, so that it stays usable in an emergency.

**Tests.** `TestRepeatedStartStoresTheAddressesOfThePrimary` and `TestStandbyStartRefusesAnotherOutcomeRetention`.

**Cost.** None.
