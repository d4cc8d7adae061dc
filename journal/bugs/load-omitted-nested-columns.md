# A load omitted nested columns without a message

**Found by** a model-run review of the defaults: `table add` of a Parquet file with a list succeeded, and `SELECT *` lacked the column.
A user who then deleted the source lost it.

**Cause.** A column of an unsupported type was only marked in the schema, so that a query that named it failed.

**Fix.** `SourceLoader`, through which every load and synchronization passes, refuses such a column unless `unsupported_columns=omit`
is given or the table already omits it. The second rule keeps existing tables appendable and synchronized, without a stored option.

**Test.** `ColumnTypeResolverTest.aLoadOmitsAColumnOnlyWithTheOptionOrIfTheTableDoes`.
