# An amount times three percentages overflowed from one million

**Found by** an independent comparison with PostgreSQL 15: `amount * (1 + tax / 100.0) * (1 + fee / 100.0) * (1 - discount / 100.0)` was `ARITHMETIC_ERROR`.

**Cause.** Each quotient added 10 places to the product, whose `DECIMAL(38,32)` had six integer digits.

**Fix.** If both factors derive from quotients, and so are already rounded, a product of 30 to 38 places is rounded to 20, or to the scale of a factor if that is larger.

**Cost.** Such a product loses its digits below 10^-20. The first version also gave four quotients 20 places instead of 10, which overflowed from 10^18.
They keep 10, unless a column or another operation separates the fourth from the others. Speed was not measured.

**Test.** `ExpectedValueTest.productOfSeveralQuotientsKeepsItsIntegerDigits`.
