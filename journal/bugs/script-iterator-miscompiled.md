# A generic `for` that started with a call committed a wrong value

Found by an independent model-run test.

**Symptom.** `for item in (seqkv.get(KEYS[1]) .. "," .. ARGV[1]):gmatch("[^,]+")` turned `sword,shield` and `bow` into `bow1`.

**Cause.** The compiler of gopher-lua declares the loop's hidden variables before it compiles the iterator, and then lets the next operand overwrite the result of a call. Our rewriting skipped an iterator that is one call.

**Fix.** First, every iterator went through temporaries. 12,000 generated programs then showed no other miscompilation, but a probe did: `("a").b = 1` assigned to a local table. The rewriting was therefore replaced by [our own compiler](../scripts.md#our-own-compiler).

**Tests.** `TestIteratorMayStartWithCall` and `TestInvalidProgramsFail`. `TestGeneratedProgramsEqualValkey` has arbitrary expressions in loop headers, also after 256 constants; `-lua-seed` and `-lua-scale` run more programs.

**Cost.** About 1,400 lines to maintain. Three things that are not Lua 5.1 no longer compile: `;;`, `::label::` and `1and 2`. Nor does a function with more than 60 upvalues.
