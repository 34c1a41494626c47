# An empty shell variable turned an option into a value

**Symptom.** In `seqkv txn`, `put k $value ttl=30s` with an empty `$value` stored `ttl=30s` and no deadline, and exited with 0.

**Cause.** The line still had enough arguments, and the parser had dropped the quotes that could tell the two meanings apart.

**The same mistake elsewhere.**

| Input with an empty variable | Result before |
|---|---|
| `idempotency-key $key ttl=1h` | All such transactions shared the key `ttl=1h`, so all but the first were duplicates. |
| `seqkv put k v --idempotency-key $key --ttl=30s`, or any other flag that takes text | The flag parser took `--ttl=30s` as the value. |
| `add k $delta min=0` | Already refused, as no integer. |
| `SET k NX` over RESP | Left alone. Redis does the same, and its clients send an empty argument as one. |

**Fix.** The last required argument of a statement is refused if it is unquoted and has the form of one of that statement's options. Only that position can receive one: a second empty variable leaves too few arguments. A flag is refused if its separate value names another flag of the command. Both errors show how to pass the text as data.

**Rejected.** Refusing every unquoted `NAME=VALUE` would refuse ordinary values, such as base64 with padding.

**Tests.** `TestParseErrorsNameLineAndCause`, `TestOptionIsDataIfQuotedOrOutOfPosition` and `TestFlagIsNotTakenForTheValueOfAnother`. The first and the last fail without the fix.

**Cost.** A script that stores the text `ttl=...` must quote it.
