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
| Order of equal elements in `table.sort` | `sort.Slice` | Lua's quicksort |
| `"\303"` wrapped around | The library's lexer | A syntax error |
| `seqkv.add` returned a rounded sum | A conversion to float64 | A string from 2^53 |

**Rejected.** An error from `seqkv.add` would end counters above 2^53, which are promised to work. Ending patterns and `%s` at a zero byte, as Lua does, would make existing scripts truncate binary values; the manual excludes such input, so it is documented instead.

**Tests.** Those of `internal/script/language_test.go`, `TestGeneratedLibraryCallsEqualValkey` and `TestMathFunctionsAreWithinTwoUnitsOfValkey`.

**Cost.** A logarithm or a sine takes 15 more steps, and a power with a fractional exponent 30. An arithmetic instruction takes 2 steps instead of 1, and an assignment no longer needs a temporary. The ledger of `BenchmarkCall` went from 185 to 175 steps, with no difference in time that a busy machine could show.
