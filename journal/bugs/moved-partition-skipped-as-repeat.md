# A request id of `72eaf68` was a repeat after its files moved to another partition

**Found by** an independent test of [the refusal of ambiguous repeats](ambiguous-repeats-of-earlier-releases.md).

**Symptom.** `72eaf68` appended `day=2` and `day=3` under one id. After `day=3` was renamed to `day=4`, the same id gave "Nothing changed".

**Cause.** The checksum of the rows omitted partition columns, because that release ignored some directories of the source's own path.

**Fix.** The checksum includes them. A column is omitted only if all samples of the source have one value and all stored rows have NULL.
That is what an ignored directory left, and the stored rows do not say which value it had.

**Cost.** Such a repeat reads each constant partition column of its stored rows twice more; not measured. A true repeat is refused, without a
change, if links now give it several values where that release stored NULL.

**Tests.** `LegacyAppendTest`. On separate processes, a renamed day and two swapped days were refused, and repeats with five types of
partition values, an ignored directory and a link succeeded.
