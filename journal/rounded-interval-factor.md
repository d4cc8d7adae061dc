# A rounded quotient made a date one day early

An independent test of values multiplied a week by a derived column `quantity / 7.0`. The time was 9 microseconds short.

**Cause.** A `DECIMAL` quotient has 10 decimal places, and only arithmetic directly in the factor was recomputed as `DOUBLE`.

**Fix.** Any other computed factor with 10 or more decimal places is `UNSUPPORTED`, as in the previous release. Arithmetic with fewer stays exact.

**Cost.** Such a factor needs `DOUBLE` operands. Speed was not measured.

**Test.** `ExpectedValueTest.roundedQuotientIsRefusedAsAnIntervalFactor`.
