# The catalogs hid NOT NULL and lengths

Independent testing as a user (model-run) found an enforced `varchar(3) NOT NULL` listed as a nullable `text`, also by `\d` and SQLAlchemy.

**Cause.** The planner's catalog had no constraints.

**Fix.** `pg_attribute` and `information_schema.columns` read them from the table. A `char(n)` is listed as `character varying(n)`, which is how it behaves. A view's columns have no length.

**Cost.** Not measured.

**Test.** `column-types.sql` in `WriteDifferentialTest`.
