# ADBC listed no tables

**Found by** a test of ADBC's Java driver against unreleased code: `getObjects` returned nothing.

**Cause.** The driver lists schemas and tables below each catalog, and `GetCatalogs` had no row.

**Fix.** It has one row with the empty name, which means no catalog. The driver itself was not run again.

**Cost.** JDBC's `getCatalogs` has that row too.

**Test.** `JdbcDriverTest.tablesAreInThePublicSchema`.
