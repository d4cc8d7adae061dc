package dev.zaffre.sql.write;

import dev.zaffre.plan.access.Grant;
import dev.zaffre.plan.access.Securable;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change of roles or grants that its user may make. Each name of a user has been checked; the commit checks {@link #roleNames}. */
public sealed interface AccessChange extends WritePlan {
    /** Returns the roles that must exist. */
    default Set<String> roleNames() {
        return Set.of();
    }

    record RoleCreation(String name) implements AccessChange {}

    record RoleRemoval(Set<String> roleNames) implements AccessChange {}

    record MembershipChange(
            List<String> grantedNames, List<String> memberNames, boolean isRevoke, Set<String> roleNames)
            implements AccessChange {}

    record GrantChange(
            List<ObjectGrants> objects, boolean isRevoke, boolean discardsUnavailableGrants, Set<String> roleNames)
            implements AccessChange {}

    /** {@code ownerName} is the owner that {@code object} had when the statement was authorized. */
    record ObjectGrants(Securable object, @Nullable String ownerName, List<Grant> grants) {}
}
