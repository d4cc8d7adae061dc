# A lookup table hid a confirmed table

An independent test of the lookup connectors ran `table add` with the name of a Redis table. The command succeeded, `SHOW TABLES` listed the
name twice, and queries returned the rows of Redis.

**Cause.** `ClusterCatalog` concatenated the two lists, and changes did not know the lookup tables.

**Fix.** Every change except a drop refuses such a name. A lookup table can also be declared later. It then replaces an unchanged import,
as `cluster start --lookup-table` needs, but makes the name of a table that a command has changed ambiguous until that is dropped.

**Cost.** Queries of an ambiguous name fail, where they read the lookup table before.

**Test.** `LookupTableNameTest`.
