# A query of a large catalog ended the coordinator

**Found by** independent testing of limits (model-run).

**How it showed.** With a million columns in the catalog, a query for the columns and privileges of one table ended the coordinator with `OutOfMemoryError`.

**Cause.** The binder built every row of a system relation as literals, before any filter and without charging them. Every such query also formatted all views, and `pg_get_viewdef`
put all their texts into one literal.

**Fix.** A system relation is a `RowGenerator`, whose rows come in one group for each table. `GroupSelection` evaluates the filters on the groups while planning, and passes the remaining keys
across joins, because tools select a table in `pg_class` and join `pg_attribute` to it. The physical planner builds only the required columns of the remaining groups, charges them, and compresses
all after the first 128 KB into frames. Beyond 1 MB of views, `pg_get_viewdef` is a join with such a relation.

Filtering alone would still refuse the tools that read all columns. Streaming the rows from the coordinator would need a new kind of exchange, and a pinned catalog for each retry.

**Cost.** Frames need cluster version 11. Before `cluster finalize`, a large result is refused instead.

**Tests.** `LargeCatalogTest` and `WideTableLimitsTest.catalogQueryReturnsItsRows`.
