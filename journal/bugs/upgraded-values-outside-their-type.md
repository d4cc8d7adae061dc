# Values outside their type survived an upgrade

**Found by** an independent test of the [import's validation](values-outside-their-type.md). In tables that the previous release had
stored, a join still missed a decimal beyond its precision, and distinct strings with invalid UTF-8 were still equal in JSON.

**Cause.** Only new imports are validated.

**Fix.** For numbers, `TypeWidening` widens the column to the exact bounds in the manifest when that is decoded. Refusing the scan was
rejected, because the source may be gone. A table of stored format 3 has such bounds only once its files have been converted in the
background, and no type holds more than 38 digits.

Invalid UTF-8 was [fixed later](invalid-utf8-merged-strings.md).

**Cost.** Such a column changes its type, and its table its version, so its images are built again. Speed was not measured.

**Test.** `UpgradedValuesTest`, on directories that the previous release wrote.
