# Operations keep the objects that their statements saw

## Problem

A transaction applies its operations again at each later statement and at its commit. Each operation looked its objects up by name, and made its own choice of what to
compare. Those with files compared a table id. A grant compared the owner, and `IF NOT EXISTS` decided anew.
[Independent tests](bugs/replayed-operations-reached-other-objects.md) found four such operations, and reading the others found four more.

## Options

| option | outcome |
| --- | --- |
| An identity check in each operation | Not built. That was the design that failed: the next operation can omit it |
| Locks, as in PostgreSQL | Not built. An idle session would block others through the log |
| Compare the identities of all entries that an operation has touched | Built |

An operation must already declare each catalog entry that it reads or writes, or its commit would be unsafe. `BoundOperation` wraps every statement's operation, and compares
the identity of each such table, view, schema and role with the state in which the statement was planned. It also does so after a refusal, so "already exists" after a
concurrent creation is a conflict. A statement that commits by itself is then planned again, and `IF NOT EXISTS` succeeds. The catalog's maps are persistent, so keeping
that state copies nothing.

Schemas and roles had no identity. They get a random id in cluster version 11; until `cluster finalize`, a schema that the same owner creates again, or a role, still counts as the same.
A plain view is identified by its definition.

`COPY FROM STDIN` is planned after its upload, because that can take hours, and a pinned table version would delay the deletion of files. It keeps only its table's id and
its columns' names, and its privileges are checked at both ends.

`table replace` promises a serial order instead of a conflict, so it writes its files again if what they inherit has changed.

## Cost

More conflicts: `DROP ... CASCADE` fails where it used to drop a relation that was created meanwhile, and so does `DROP ... IF EXISTS` of a name that was absent. The
check reads a few map entries for each operation; it was not timed.
