# Changes took an unavailable view or list of grants for an empty one

**Found by** independent testing of the change (model-run).

**Symptom.** Statements ran while no running node had some blobs, which then returned. A view read another table, because its source had been
renamed and the name reused. A second view's source was dropped without `CASCADE`. A rename or one `REVOKE` had erased all grants on a table,
and a new role had the grants of a dropped one.

**Cause.** The placeholder of a missing blob has no sources and no grants. Only storing that very instance was refused, and not a value or a
decision derived from it.

**Fix.** A change that needs the readers of a relation, or rewrites grants, fails with `DATA_CORRUPT` while they are unavailable. Unavailable views
and objects with unavailable grants can still be dropped, and temporary objects of other sessions are not affected. A `GRANT` still replaces
unavailable grants, because the database and the public schema cannot be dropped.

**Cost.** One unavailable view stops the drops and renames of all permanent relations until it returns or is dropped.

**Tests.** `UnavailableEntryTest`.
