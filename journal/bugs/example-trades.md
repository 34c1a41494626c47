# Example trades dropped a deadline and accepted a negative price

Found by an independent model-run test of the clients and recipes.

**Symptom.** After a trade of the TypeScript example or the game server, an expiring item was permanent. A negative price gave the buyer any amount of gold, and the seller a negative balance.

**Cause.** Both had their own copy of the trade recipe, without its deadline and its check of the price.

**Fix.** They copy the deadline and refuse a negative price.

**Tests.** `TestTradeKeepsDeadlineAndRefusesNegativePrice`, and two tests in `trade.test.ts`.

**Cost.** In TypeScript, the deadline is rounded down to a millisecond.
