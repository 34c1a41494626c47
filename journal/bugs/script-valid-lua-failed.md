# Valid Lua 5.1 failed, and `redis.pcall` raised the errors of arguments

Found by an independent model-run test.

**Symptom.** `arg` was nil. A field `goto`, the comment `--[=== text`, 200 `elseif` branches, 1,024 arguments through a vararg function, `table.insert` beyond the end and `table.concat` from 0 were errors. `redis.pcall("SET", key, false)` ended the script.

**Cause.** The lexer of gopher-lua, our limit on the depth of its syntax tree, a stack of 2,048 values, library functions that saw only the array part, and argument checks that bypassed the reply.

**Fix.** [Our own compiler](../scripts.md#our-own-compiler), a stack of 16,384 values, and Lua's rules for those functions. `redis.pcall` returns the error for a wrong type, an oversized value or an invalid key. An undeclared key and an inexact number still end the script: Redis would run those commands, so a script that ignores the reply would commit something else.

**Tests.** `TestValidProgramsAreAccepted`, `TestTableFunctionsFollowLua`, `TestRedisPcallReturnsErrorsOfArguments` and `TestSyntaxErrorsEqualValkey`.

**Cost.** The stack takes 256 KiB instead of 32 KiB in a sequencer that has run a script.
