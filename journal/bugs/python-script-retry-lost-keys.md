# Python's `run_script` retried without its keys

Found by an independent model-run test.

**Symptom.** With a generator as `keys`, the retry after an outage returned `COMMITTED` and wrote nothing.

**Cause.** Each attempt iterated over `keys` and `arguments` again.

**Fix.** Both are copied first. A string is still refused, which a plain `list()` would have split. `Client` iterated over its `endpoints` repeatedly too, and now copies them. The Go, C++ and C# libraries take slices, vectors and arrays.

**Test.** `test_retry_of_script_has_keys_and_arguments_from_iterators`, which `TestMisuse` runs.

**Cost.** Two list copies per call.
