# Parameters lost their declared types

**Found by** independent testing and a design review (both model-run).

| symptom | cause |
| --- | --- |
| A `jsonb` was stored as a JSON string, because another parameter was a `time` beside a text column | The last trial of the types dropped all of them |
| `tags || $1` with declared text appended `{x,y}` as two elements | Declared text was bound like an untyped literal, even where text was valid |
| `body = $1` missed the `jsonb` or `time` that a subquery had written | The write normalized the text, and the comparison did not |

**Fix.** [A rule for each parameter](../declared-parameter-types.md#a-rule-for-each-parameter).

**Tests.** `DeclaredTypeDifferentialTest`.
