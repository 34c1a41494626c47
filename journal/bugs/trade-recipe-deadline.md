# The trade recipe made an expiring item permanent

data-15 was found by independent model-run tests of the client libraries.

**Symptom.** The buyer kept an item with a TTL of 2 s for good.

**Cause.** The recipe put the value without the deadline that it had read.

**Fix.** It passes the deadline, in Go and Python. No other recipe copies a value without it.

**Tests.** `TestTradeKeepsTheDeadline` and `test_trade_keeps_the_deadline`. Both failed before.

**Cost.** None.
