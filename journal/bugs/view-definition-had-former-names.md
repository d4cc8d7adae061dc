# A view's definition had the former names of its tables

**Found by** independent testing of the documents (model-run). After a table was renamed and its name was used again, `pg_get_viewdef`
returned a query with other rows.

**Cause.** The catalogs returned the text of the creation.

**Fix.** `ViewText` replaces each name that does not denote the view's relation in the reader's session. The rest stays as written, so
`*` and literals are not expanded.

**Cost.** A catalog query resolves each view's names, and parses only the views that need a replacement; not measured.

**Test.** `ViewBindingTest.theDefinitionHasTheRowsOfTheViewAfterARenameAndInAnotherSearchPath`.
