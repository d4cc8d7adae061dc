package dev.zaffre.table.transaction;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.access.Grant;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.write.AccessChange;
import dev.zaffre.table.catalog.AccessEntries;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.GrantsEntry;
import dev.zaffre.table.catalog.RoleEntry;
import dev.zaffre.table.catalog.TableSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Turns one change of roles or grants into the entries of a commit. */
public final class AccessUpdater {
    private final CatalogAccess access;
    private final CatalogState base;
    private final CatalogUpdate update;

    private AccessUpdater(TableSet tables, CatalogUpdate update) {
        access = new CatalogAccess(tables, Map.of());
        base = tables.getState();
        this.update = update;
    }

    /** Returns the operation of {@code change}. A role that it creates gets {@code newId}. */
    public static Operation createOperation(AccessChange change, @Nullable Long newId) {
        return (tables, update) -> applyChange(change, newId, tables, update);
    }

    private static void applyChange(AccessChange change, @Nullable Long newId, TableSet tables, CatalogUpdate update) {
        AccessUpdater updater = new AccessUpdater(tables, update);
        change.roleNames().forEach(updater::reviseRole);
        switch (change) {
            case AccessChange.RoleCreation creation -> updater.createRole(creation.name(), newId);
            case AccessChange.RoleRemoval removal -> updater.dropRoles(removal.roleNames());
            case AccessChange.MembershipChange membership ->
                membership.memberNames().forEach(name -> updater.changeMemberships(name, membership));
            case AccessChange.GrantChange grants ->
                grants.objects()
                        .forEach(object ->
                                updater.changeGrants(object, grants.isRevoke(), grants.discardsUnavailableGrants()));
        }
    }

    private void reviseRole(String name) {
        RoleEntry role = base.findEntry(EntryKind.ROLE, name);
        if (role == null || role.isUser()) {
            throw new ZaffreException(
                    ErrorCode.WRITE_CONFLICT, "Role " + name + " was dropped; the statement had no effect");
        }
        putMemberships(name, role.roleNames());
    }

    private void createRole(String name, @Nullable Long id) {
        RoleEntry existing = base.findEntry(EntryKind.ROLE, name);
        if (existing != null) {
            throw new ZaffreException(
                    ErrorCode.INVALID_SQL,
                    (existing.isUser() ? "A user" : "A role") + " named '" + name + "' already exists");
        }
        update.putEntry(EntryKind.ROLE, name, new RoleEntry(/* isUser= */ false, List.of(), 0, id));
    }

    /** A role's grants and memberships end with it, so a later role of that name inherits none. */
    private void dropRoles(Set<String> names) {
        base.getEntries(EntryKind.ROLE).forEach((name, member) -> {
            if (names.contains(name)) {
                update.putEntry(EntryKind.ROLE, name, null);
            } else if (!Collections.disjoint(member.roleNames(), names)) {
                putMemberships(
                        name,
                        member.roleNames().stream()
                                .filter(role -> !names.contains(role))
                                .toList());
            }
        });
        base.getEntries(EntryKind.GRANTS).forEach((name, entry) -> {
            EntryKind.GRANTS.requireAvailable(EntryKind.GRANTS.createKey(name), entry);
            List<Grant> kept = entry.grants().stream()
                    .filter(grant -> !names.contains(grant.grantee()))
                    .toList();
            if (kept.size() < entry.grants().size()) {
                update.putEntry(EntryKind.GRANTS, name, new GrantsEntry(kept));
            }
        });
    }

    private void changeMemberships(String memberName, AccessChange.MembershipChange change) {
        Set<String> roleNames = new TreeSet<>(access.listDirectRoles(memberName));
        if (change.isRevoke()) {
            change.grantedNames().forEach(roleNames::remove);
        } else {
            change.grantedNames().forEach(role -> refuseCycle(role, memberName));
            roleNames.addAll(change.grantedNames());
        }
        putMemberships(memberName, List.copyOf(roleNames));
    }

    private void refuseCycle(String roleName, String memberName) {
        Set<String> inheritedNames = access.getPrincipal(roleName).granteeNames();
        inheritedNames.forEach(name -> update.requireUnchanged(EntryKind.ROLE, name));
        if (inheritedNames.contains(memberName)) {
            throw new ZaffreException(
                    ErrorCode.INVALID_SQL,
                    "Granting " + roleName + " to " + memberName + " would make a role a member of itself");
        }
    }

    private void putMemberships(String name, List<String> roleNames) {
        RoleEntry entry = requireNonNullElse(
                base.findEntry(EntryKind.ROLE, name), new RoleEntry(/* isUser= */ true, List.of(), 0));
        update.putEntry(
                EntryKind.ROLE,
                name,
                entry.isUser() && roleNames.isEmpty()
                        ? null
                        : new RoleEntry(entry.isUser(), roleNames, entry.revision() + 1, entry.id()));
    }

    private void changeGrants(AccessChange.ObjectGrants change, boolean isRevoke, boolean discardsUnavailableGrants) {
        Securable object = change.object();
        if (!requireExistence(object) || !Objects.equals(access.findOwner(object), change.ownerName())) {
            throw new ZaffreException(
                    ErrorCode.WRITE_CONFLICT, "The " + object + " was dropped; the statement had no effect");
        }
        Set<Grant> grants = new LinkedHashSet<>(access.listGrants(object));
        if (!discardsUnavailableGrants) {
            var _ = AccessEntries.requireGrants(base, object);
        }
        if (isRevoke) {
            // As in PostgreSQL, revoking a privilege on a table revokes it on each column too.
            Set<Grant> revoked = Set.copyOf(change.grants());
            grants.removeIf(grant ->
                    revoked.contains(grant) || revoked.contains(new Grant(grant.grantee(), grant.privilege(), null)));
        } else {
            grants.addAll(change.grants());
        }
        AccessEntries.putGrants(update, object, List.copyOf(grants));
        if (object.kind() == Securable.Kind.LOOKUP_TABLE) {
            access.findHiddenTable(object)
                    .ifPresent(table -> AccessEntries.putGrants(update, table, List.copyOf(grants)));
        }
    }

    /** Returns whether {@code object} exists, and makes the commit depend on that. */
    private boolean requireExistence(Securable object) {
        List<EntryKind<?>> kinds = switch (object.kind()) {
            case RELATION -> List.of(EntryKind.TABLE, EntryKind.VIEW);
            case SCHEMA -> object.equals(Securable.PUBLIC_SCHEMA) ? List.of() : List.of(EntryKind.SCHEMA);
            case DATABASE, LOOKUP_TABLE -> List.of();
        };
        kinds.forEach(kind -> update.requireUnchanged(kind, object.name()));
        return kinds.isEmpty() || kinds.stream().anyMatch(kind -> base.findEntry(kind, object.name()) != null);
    }
}
