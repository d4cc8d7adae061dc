# Kernels for NUMERIC

## Problem

With [NUMERIC](numeric-type.md), on 10M sales, `amount > (SELECT avg(amount) ...)` went from 104-135 ms to 272-359 ms, and
`sum(amount / quantity)` from 97-115 ms to 800-995 ms.

## Changes

- `NumericComparisonKernel` turns a batch with a single `NUMERIC` value into a range check of the other operand's unscaled values.
- `ShortDivision` divides operands below 2^47 without integer division or allocation. The exponent and the digits come from two
  floating-point quotients, and 64-bit remainders make them exact. A batch of longs no longer loads each row into a `Numeric`.
- `NumericSum.addValue` reads the highest bin once for its three additions.

## Measurements

Nanoseconds for each row of a batch of 4,096 random `DECIMAL(12,2)` values `a` and integers `b` up to 100, with `q = a / b`. The two builds ran
alternately three times on a busy machine; each figure is the third round of 0.15 s in a new JVM. Each row exercises one change.
The roofline is an estimate from approximate instruction counts, at 3 instructions a cycle and 2.5 GHz.

| operation | before | after | roofline |
| --- | --- | --- | --- |
| `a >` a constant `NUMERIC` column | 51.4, 50.6, 40.2 | 2.3, 1.6, 2.9 | 1 (8 instructions) |
| `a / b` | 80.1, 77.1, 64.2 | 36.8, 25.8, 32.6 | 12 (90 instructions) |
| `sum(q)` | 32.1, 30.1, 26.2 | 22.0, 14.7, 24.8 | 11 (80 instructions) |
| `a > q`, not tuned | 47.3, 35.6, 35.8 | 36.6, 25.0, 49.5 | |
| `a / b` with ten places, unchanged | 7.0, 7.6, 6.8 | 6.4, 5.0, 5.8 | |

The unchanged kernel was also 9-34% faster in the second build's runs, so the gain of the sum is within the noise.

## Remaining gap

A quotient still costs 5 to 6 times as much as one with ten places, and its sum adds 15-25 ns. Whole queries have not been timed, so it is
unconfirmed that the plan of a scalar subquery reaches the new comparison kernel.

Not tried: SIMD passes for the division; an exact product for a constant divisor whose only prime factors are 2 and 5; a fixed-scale division
for `round(a / b, n)`, which must reproduce both roundings.
