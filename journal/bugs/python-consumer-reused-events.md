# Python's consumer passed modified events to a retry

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** A function that popped from its list got an empty one after a conflict, and the checkpoint committed without its writes.

**Cause.** The events were decoded once for all attempts.

**Fix.** Each attempt decodes them.

**Test.** `test_consumer_function_gets_unmodified_events_after_a_conflict`, which `TestMisuse` runs.

**Cost.** A retry decodes the events again.
