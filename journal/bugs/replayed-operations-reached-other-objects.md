# A commit reached objects that its statements had not seen

Independent testing of the clients and of stored data (model-run) changed the catalog beside an open transaction. `CREATE TABLE IF NOT EXISTS ... AS` reported its rows and then
committed none, after another session had created the name. `GRANT` opened a table that had replaced its own, and `REVOKE` missed a renamed one. Reading the code showed the same
for `CREATE SCHEMA IF NOT EXISTS`, for a schema or role that was created again, and for `DROP ... CASCADE`.

**Cause.** Each replay looked the names up again, and compared at most the owner.

**Fix.** [Every operation](../bound-operations.md) is a `WRITE_CONFLICT` unless all that it touches is the same object, or is still absent.

**Cost.** Those conflicts. Entries of schemas and roles have an id in cluster version 11.

**Test.** `BoundObjectsTest`.
