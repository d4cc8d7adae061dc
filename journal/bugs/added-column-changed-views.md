# An added column changed the rows of views

**Found by** independent testing of the clients, and a review of public bug reports (both model-run). After `ADD COLUMN`, views with
`NATURAL JOIN`, `DISTINCT *`, ordinals or alias lists had other rows or failed. A materialized view changed when an append then widened
a column. `TIMESTAMPTZ` literals followed each reader's zone.

**Cause.** Each use bound the text against the current columns and the reader's session.

**Fix.** A view stores [what its text denoted](../view-binding.md). The same cause affected replaced inner views, `regclass` constants,
array literals, and the types that the catalogs show after a widening.

**Cost.** A view stores the columns of its relations, from cluster version 11. The design entry has timings.

**Test.** `ViewBindingTest`, `ViewMigrationTest` and `ViewDefinitionTest.definitionWithoutABindingKeepsItsMeaningWhenAColumnIsWidened`.
