# `table replace` kept a REAL that was declared only to protect its values

**Found by** independent testing of [that protection](written-real-values-changed-on-widening.md) (model-run): after one `UPDATE` of an
inferred `REAL` column, a replacement rounded the `DOUBLE` 19.99 and refused 1234567.89.

**Cause.** The protection was the same constraint as that of `--column`, which a replacement keeps.

**Fix.** Such a constraint is transient, and a replacement drops it. It has the `maxLength` -1, because the previous release refuses
a manifest with a further component, and enforces only a positive length.

**Cost.** None measured; queries do not use it.

**Tests.** Those of `ColumnTypeResolverTest` whose names start with `aReplacement`.
