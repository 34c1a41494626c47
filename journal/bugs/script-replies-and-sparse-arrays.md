# Typed replies became empty arrays, and sparse tables became nulls

Found by an independent model-run test.

**Symptom.** `return {double = 2.5}` replied `[]`. `cjson.encode({[1001] = 1})` stored 1,000 nulls, which the next script took for elements. Both committed.

**Cause.** The reply encoder knew only `err` and `ok`. The JSON encoder wrote the whole array part, which gopher-lua fills with nil.

**Fix.** The five typed replies fail the script. A sparse array fails by the rule of Redis, also as a result.

**Tests.** `TestTypedRedisRepliesFail`, `TestInvalidArgumentsFail` and `TestGeneratedLibraryCallsEqualValkey`.

**Cost.** One more pass over each encoded array, and five lookups per table in a reply.
