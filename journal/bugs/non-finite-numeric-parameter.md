# An infinite bound was not a valid numeric

An independent test of values sent `float('inf')` through asyncpg for `amount < $1`, which was refused.

**Cause.** The parameter's inferred type had become `numeric`, whose decoder accepted only finite values.

**Fix.** Infinity and NaN are decoded as `DOUBLE`, in the text and binary formats.

**Cost.** Not measured.

**Test.** `NonFiniteNumericTest`.
