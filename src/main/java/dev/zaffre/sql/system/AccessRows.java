package dev.zaffre.sql.system;

import static java.util.Objects.requireNonNull;

import dev.zaffre.common.ArrayText;
import dev.zaffre.plan.access.AccessRules;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Grant;
import dev.zaffre.plan.access.Principal;
import dev.zaffre.plan.access.Privilege;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.binder.GroupedRows;
import dev.zaffre.sql.binder.SystemCatalog.ConstantTable;
import dev.zaffre.sql.binder.SystemRelation;
import dev.zaffre.sql.system.CatalogObjects.CatalogRelation;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the rows of the system relations that describe roles and privileges. */
record AccessRows(CatalogObjects objects) {
    private static final long TYPICAL_GRANT_COUNT = 3;

    /** Any other {@code relation} describes a kind of object that does not exist, and is empty. */
    ConstantTable createTable(SystemRelation relation) {
        AccessRules rules = objects.getAuthorizer().getRules();
        return switch (relation.name()) {
            case "pg_roles" ->
                relation.createTable(
                        "rolname oid rolsuper rolcreaterole rolcanlogin",
                        streamRoles()
                                .map(role -> List.of(
                                        role.name(),
                                        getOid(role.name()),
                                        role.isAdministrator(),
                                        role.isAdministrator(),
                                        canLogIn(role))));
            case "pg_user" ->
                relation.createTable(
                        "usename usesysid usesuper",
                        streamRoles()
                                .filter(this::canLogIn)
                                .map(user -> List.of(user.name(), getOid(user.name()), user.isAdministrator())));
            case "pg_auth_members" ->
                relation.createTable(
                        "roleid member",
                        objects.getRoleOids().keySet().stream()
                                .flatMap(member -> rules.listDirectRoles(member).stream()
                                        .filter(objects.getRoleOids()::containsKey)
                                        .map(role -> List.of(getOid(role), getOid(member)))));
            case "table_privileges", "role_table_grants", "column_privileges", "role_column_grants" ->
                relation.createGroupedTable(
                        "grantor table_catalog table_schema table_name",
                        "grantee privilege_type is_grantable column_name",
                        objects.streamUserRelations()
                                .map(table -> new GroupedRows.Group(
                                        List.of(
                                                table.owner(),
                                                objects.getDatabaseName(),
                                                table.name().schemaName(),
                                                table.name().simpleName()),
                                        TYPICAL_GRANT_COUNT
                                                * (relation.name().contains("column") ? table.countColumns() : 1),
                                        () -> streamPrivileges(table, relation.name()))));
            default -> relation.createTable("", Stream.empty());
        };
    }

    /** Returns the array of {@code aclitem} texts, or null if there is no grant. */
    @Nullable
    String formatGrants(@Nullable Securable object, @Nullable String columnName) {
        if (object == null) {
            return null;
        }
        Map<String, String> lettersByGrantee = new LinkedHashMap<>();
        objects.listVisibleGrants(object).stream()
                .filter(grant -> Objects.equals(grant.columnName(), columnName))
                .forEach(grant -> lettersByGrantee.merge(
                        grant.grantee().equals(Grant.PUBLIC) ? "" : grant.grantee(),
                        getLetter(grant.privilege()),
                        String::concat));
        return lettersByGrantee.isEmpty()
                ? null
                : ArrayText.formatArray(lettersByGrantee.entrySet().stream()
                        .map(entry -> entry.getKey() + "=" + entry.getValue() + "/" + objects.getOwner(object))
                        .toList());
    }

    private Stream<Principal> streamRoles() {
        Authorizer authorizer = objects.getAuthorizer();
        return objects.getRoleOids().keySet().stream()
                .map(name -> name.equals(objects.getSession().user())
                        ? new Principal(name, authorizer.getPrincipal().isAdministrator(), Set.of())
                        : authorizer.getRules().getPrincipal(name));
    }

    private boolean canLogIn(Principal role) {
        return !role.name().equals(CatalogObjects.DEFAULT_OWNER)
                && !objects.getAuthorizer().getRules().listRoleNames().contains(role.name());
    }

    private int getOid(String roleName) {
        return requireNonNull(objects.getRoleOids().get(roleName));
    }

    /** As in PostgreSQL, the relations whose names start with {@code role_} omit the grants to PUBLIC. */
    private Stream<List<?>> streamPrivileges(CatalogRelation table, String relationName) {
        Securable object = requireNonNull(table.object());
        Stream<Grant> ownerGrants = objects.getAuthorizer().getRights(object).isOwner()
                ? object.listPrivileges().stream().map(privilege -> new Grant(table.owner(), privilege, null))
                : Stream.empty();
        Stream<Grant> grants = Stream.concat(ownerGrants, objects.listVisibleGrants(object).stream())
                .filter(grant ->
                        !relationName.startsWith("role_") || !grant.grantee().equals(Grant.PUBLIC));
        Stream<Grant> listed = relationName.contains("column")
                ? grants.filter(grant -> grant.privilege().appliesToColumns())
                        .flatMap(grant -> table.streamColumns()
                                .filter(column -> grant.columnName() == null
                                        || grant.columnName().equals(column.name()))
                                .map(column -> new Grant(grant.grantee(), grant.privilege(), column.name())))
                : grants.filter(grant -> grant.columnName() == null);
        return listed.distinct()
                .map(grant -> Arrays.<@Nullable Object>asList(
                        grant.grantee().equals(Grant.PUBLIC) ? "PUBLIC" : grant.grantee(),
                        grant.privilege(),
                        grant.grantee().equals(table.owner()) ? "YES" : "NO",
                        grant.columnName()));
    }

    private static String getLetter(Privilege privilege) {
        return switch (privilege) {
            case SELECT -> "r";
            case INSERT -> "a";
            case UPDATE -> "w";
            case DELETE -> "d";
            case TRUNCATE -> "D";
            case USAGE -> "U";
            case CREATE -> "C";
            case TEMPORARY -> "T";
        };
    }
}
