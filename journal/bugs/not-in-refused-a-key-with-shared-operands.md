# NOT IN with a NULL was refused for a key with shared operands

**Found by** a model-run review of the code, and then reproduced with ten nested `nullif` calls around a cast from text.

**Symptom.** `key NOT IN` a filtered lookup table was `UNSUPPORTED` although another outer key had a row. No answer was wrong.

**Cause.** The search for such a row replaces the key's casts with `TRY_CAST`, but not those in the lambda that a large expression becomes.

**Fix.** It replaces those too. The cost is one more pass over the lambda.

**Test.** `RedisQueryTest.aKeyWithSharedOperandsDecidesNotInForNull`.
