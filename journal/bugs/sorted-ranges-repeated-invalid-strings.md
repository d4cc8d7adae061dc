# A large sort returned rows twice if some keys were not UTF-8

**Found by** independent testing of the core (model-run). With a fifth of 1,300,000 names in GBK, `ORDER BY name, id` returned
1,857,340 rows, without any fault.

**Cause.** The sampled keys became Java strings, in which each malformed byte is U+FFFD. The sample was then no longer sorted, a
range could end before its start, and the next range scanned the same rows again. The bounds of layouts and of partitioned sorts,
and folded constants, took the same path.

**Fix.** `LosslessUtf8` maps each such byte to an unpaired surrogate and back. `JavaValues`, `ValueOrder` and the message codec use
it, so a literal has the stored bytes everywhere. `SortRanges` and `RangePartitioner` also verify that their bounds ascend, which
turns any other cause into an error.

The first attempt missed `RangeBounds`, whose Smile encoding refuses unpaired surrogates. It now sends such a bound as bytes.
Representing an invalid value as `byte[]` throughout was rejected, because a literal of a VARCHAR has only a text.

**Cost.** One pass over each string of a message. Valid text has the same bytes on the wire as before.

**Tests.** `InvalidUtf8KeyTest`, `LosslessUtf8Test`.
