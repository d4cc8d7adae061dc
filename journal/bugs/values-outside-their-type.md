# Values outside their type were imported

**Found by** an independent test of imports, which confirmed two known limits. A join missed a decimal beyond its precision that a
filter found. Invalid UTF-8 made distinct strings equal in JSON, and Arrow pages invalid.

**Cause.** Parquet can hold such values, the import did not check them, and queries rely on the declared type.

**Fix.** `ValueValidator` refuses the file by its name and column. It also checks TINYINT and SMALLINT, and the decoder refuses a
decimal whose leading bytes it would discard. Replacing or widening the values was rejected: either changes what the file says.
Strings are [now stored, and refused when read as text](invalid-utf8-merged-strings.md).

**Cost.** One more pass over these columns during the import; not measured. Values that an earlier release stored have [their own entry](upgraded-values-outside-their-type.md).

**Test.** `ImportValuesTest.aValueOutsideItsTypeIsRefused`.
