# A CSV load changed values

**Found by** independent testing as a data engineer (model-run), and independent testing of the connectors (model-run).

**Symptom.** The price 1.799 became 1799 beside a text column with `1,2`. An append dropped the offset of a time in a TIMESTAMP
column, and rounded numbers to REAL and DOUBLE. `192.168.100.200` became a number, and the Base64 of a CSV result the bytes of that
text.

**Cause.** Every column counted as evidence for the decimal separator, also a column of text or of a file with another delimiter. The
values then went through the casts of SQL, which round and ignore offsets.

**Fix.** Only columns of numbers in files with the same delimiter are evidence, and they turn `1.799` into 1799 only between
semicolons. Addresses and lists stay text. One [exact conversion](../exact-loads.md) refuses what it would change, and bytes are read
as Base64 or `\x` and hexadecimal digits.

**Cost.** A file of long doubles loads 19% slower; others take as long as before.

**Test.** `CsvLoadTest`, `ExactLoadTest`.
