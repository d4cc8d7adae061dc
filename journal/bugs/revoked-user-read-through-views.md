# A revoked user still read values through views

**Found by** independent testing of the clients and access control (model-run). The row count of the user's materialized view gave a
salary that was set after `REVOKE`. The user's plain view also stayed readable below an administrator's view.

**Cause.** Only reads by name checked a materialized view's owner. `Authorizer.switchToOwner` took an administrator who owns the outer
view for one who reads it.

**Fix.** Listings show a materialized view's size only if `Authorizer.canSeeSize`. Stopping its maintenance instead would slow the
queries of other users that it serves. Only the statement's own user is exempt from the checks of owners.

**Cost.** One check for each materialized view in a listing; not measured.

**Test.** `ViewAccessTest.listingsHideTheSizeOfAMaterializedViewWhoseOwnerLostItsTable` and
`theOwnerOfAViewIsCheckedBelowAnAdministratorsView`.
