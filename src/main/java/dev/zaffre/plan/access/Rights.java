package dev.zaffre.plan.access;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one principal may do with one object. An administrator counts as its owner. */
public record Rights(boolean isOwner, List<Grant> grants) {
    static final Rights ALL = new Rights(/* isOwner= */ true, List.of());

    static Rights compute(Principal principal, Securable object, AccessRules rules) {
        if (principal.isAdministrator() || principal.name().equals(rules.findOwner(object))) {
            return ALL;
        }
        return new Rights(
                /* isOwner= */ false,
                rules.listGrants(object).stream()
                        .filter(grant -> principal.granteeNames().contains(grant.grantee()))
                        .toList());
    }

    /** Returns whether {@code privilege} is held on {@code columnName}, or on the whole object if that is null. */
    public boolean hasPrivilege(Privilege privilege, @Nullable String columnName) {
        return isOwner
                || grants.stream()
                        .anyMatch(grant -> grant.privilege() == privilege
                                && (grant.columnName() == null
                                        || grant.columnName().equals(columnName)));
    }

    public boolean hasPrivilegeOnAnyColumn(Privilege privilege) {
        return isOwner || grants.stream().anyMatch(grant -> grant.privilege() == privilege);
    }

    /** Returns whether any privilege is held on {@code columnName}. */
    public boolean canSeeColumn(String columnName) {
        return isOwner
                || grants.stream()
                        .anyMatch(grant ->
                                grant.columnName() == null || grant.columnName().equals(columnName));
    }

    boolean isEmpty() {
        return !isOwner && grants.isEmpty();
    }
}
