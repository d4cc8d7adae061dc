# Grants are checked in the binder

## Problem

An ordinary user exported 188,378 of 200,000 profiles in one statement. The only access rule was that the planner's catalog hid the tables that SQL had created.

## Options

| option | result |
| --- | --- |
| Keep hiding objects and columns in the catalog | Rejected on paper. `SELECT *` would silently return fewer columns, a view could not read what its reader lacks, and the error would be "not found" instead of `PERMISSION_DENIED` |
| Check the scans of the optimized plan | Rejected on paper. A materialized view replaces the scans, and the optimizer removes `false AND salary > 0`, so the outcome would depend on costs |
| Check each name as the binder resolves it | Chosen |

A relation's forbidden columns are marked when it enters a FROM clause, and the mark is raised at the two places that read a field: a column name and `USING`. `*` expands to names, so it needs no case of its own.

## Cached plans

A version number of all grants in the cache key would empty the cache at each `GRANT`, and dbt grants after every model. Instead the authorizer records the rights that it computed, for the user and for each view's owner, and a
cache hit computes them again. For an admin that is one comparison. The cached copy drops its reference to the catalog version, which would otherwise keep old manifests reachable.

## Storage

Grants are entries of their own, not part of the manifest, so a `GRANT` does not rewrite a table's metadata. An absent entry means the defaults, which equal the previous release's access, so there is no migration.
A lookup table has entries of a separate kind: dropping a stored table of the same name, which an error message recommends, would otherwise make the profiles public again.

## What the tests changed

The first version let every materialized view serve every user. An existing test showed why not: `EXPLAIN` then names a view over a dimension that the user cannot see. A view now serves a statement only if each of its tables is
in the statement or visible to the user.
