# The library and the arithmetic of scripts differed from Lua 5.1

Found by an independent model-run test, and the rounded sum by a model-run review.

**Symptom.** Scripts committed other values than in Redis, without an error.

| Case | Cause | Now |
|---|---|---|
| `%s` of nil, missing and extra arguments | Lua 5.2's rule; a missing argument read as nil | Errors and results of Lua 5.1 |
| `tostring` was equal for all tables | Addresses are not deterministic | Numbered per call |
| `0.5 % 0.05`, negative zero | The interpreter's arithmetic | The hook executes it, for numbers and strings alike |
| `1.0001 ^ 20000`, `math.acos`, `8 ^ (1 / 3)` | Go's `math` loses up to thousands of units in the last place | Double-double arithmetic, rounded once |
| `tonumber` of `inf`, long texts and 64-bit hexadecimals was nil | Internal limits | `strtod` and `strtoul` of C |
| Flags of `string.format` | Package `fmt` | `printf` of C |
| `"\303"` wrapped around | The library's lexer | A syntax error |
| `seqkv.add` returned a rounded sum | A conversion to float64 | A string from 2^53 |

**Rejected.** Lua's quicksort gave ties the order of Redis, but an independent model-run test showed that a sorted leaderboard then reached the step limit at 480 instead of 2,500 entries. The manual leaves that order open, so the change was undone. An error from `seqkv.add` would end counters above 2^53, which are promised to work. Ending patterns and `%s` at a zero byte, as Lua does, would make existing scripts truncate binary values; the manual excludes such input, so it is documented instead.

**Tests.** Those of `internal/script/language_test.go`, `TestGeneratedLibraryCallsEqualValkey` and `TestMathFunctionsAreWithinTwoUnitsOfValkey`.

**Cost.** The operator `^` with a large or fractional exponent takes 9 steps instead of 3 or more, and the sine of an angle above 2^20 takes 200 more. An arithmetic instruction is slower but still one step, since higher charges made scripts of the last release exceed the limit (`TestStepLimitAllowsEarlierWork`). So a script of nothing but arithmetic took 4.7 to 7.7 ms to reach it on a busy machine, against 3.5 to 4.3 ms. The ledger of `BenchmarkCall` has 169 steps instead of 185.
