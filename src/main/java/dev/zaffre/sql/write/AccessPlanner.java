package dev.zaffre.sql.write;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import com.google.common.collect.Lists;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.access.AccessRules;
import dev.zaffre.plan.access.Authorizer;
import dev.zaffre.plan.access.Grant;
import dev.zaffre.plan.access.Privilege;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Statement;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.binder.Names;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.logical.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves and authorizes the statements that change roles and grants. */
final class AccessPlanner {
    private static final Pattern ROLE_NAME = Pattern.compile("[^\\p{Cntrl}]{1,64}");
    private static final Set<String> RESERVED_NAMES = Set.of(Grant.PUBLIC, "none", "anonymous");

    private final TableResolver resolver;
    private final Authorizer authorizer;
    private final AccessRules rules;

    AccessPlanner(TableResolver resolver) {
        this.resolver = resolver;
        authorizer = resolver.catalog().getAuthorizer();
        rules = authorizer.getRules();
    }

    /** Returns null for any other kind of statement. */
    @Nullable
    AccessChange planStatement(Statement syntax) {
        return switch (syntax) {
            case WriteStatement.CreateRole create -> planRoleCreation(create.name());
            case WriteStatement.Drop drop when drop.kind() == WriteStatement.ObjectKind.ROLE -> planRoleRemoval(drop);
            case WriteStatement.GrantRole grant ->
                planMembership(grant.roles(), grant.grantees(), /* isRevoke= */ false);
            case WriteStatement.RevokeRole revoke ->
                planMembership(revoke.roles(), revoke.grantees(), /* isRevoke= */ true);
            case WriteStatement.Grant grant ->
                planGrants(
                        grant.privileges(),
                        resolveTargets(grant.scope(), grant.names()),
                        grant.grantees(),
                        /* isRevoke= */ false,
                        /* cascades= */ false);
            case WriteStatement.Revoke revoke ->
                planGrants(
                        revoke.privileges(),
                        resolveTargets(revoke.scope(), revoke.names()),
                        revoke.grantees(),
                        /* isRevoke= */ true,
                        revoke.cascades());
            default -> null;
        };
    }

    /** An object, and the names of its columns. */
    private record Target(Securable object, List<String> columnNames) {
        Target(TableSchema table) {
            this(Securable.ofTable(table), Lists.transform(table.columns(), TableSchema.TableColumn::name));
        }
    }

    private AccessChange planRoleCreation(Identifier name) {
        authorizer.requireAdministrator("create roles");
        if (RESERVED_NAMES.contains(name.text())
                || !ROLE_NAME.matcher(name.text()).matches()) {
            throw createInvalidError(
                    name.position(), "The role name '" + name + "' is reserved, or has more than 64 characters");
        }
        if (rules.listUserNames().contains(name.text())) {
            throw createInvalidError(name.position(), "A user named '" + name + "' already exists");
        }
        return new AccessChange.RoleCreation(name.text());
    }

    private AccessChange planRoleRemoval(WriteStatement.Drop drop) {
        authorizer.requireAdministrator("drop roles");
        List<Identifier> names = drop.names().stream()
                .map(name -> new Identifier(name.position(), name.toString()))
                .toList();
        if (!drop.ifExists()) {
            names.forEach(this::requireRole);
        }
        return new AccessChange.RoleRemoval(selectRoles(names));
    }

    private AccessChange planMembership(List<Identifier> roles, List<Identifier> members, boolean isRevoke) {
        authorizer.requireAdministrator("grant and revoke roles");
        roles.forEach(this::requireRole);
        for (Identifier member : members) {
            if (member.text().equals(Grant.PUBLIC)) {
                throw createInvalidError(member.position(), "PUBLIC cannot be a member of a role");
            }
            if (!isRevoke || rules.listDirectRoles(member.text()).isEmpty()) {
                requireGrantee(member);
            }
        }
        return new AccessChange.MembershipChange(
                roles.stream().map(Identifier::text).toList(),
                members.stream().map(Identifier::text).toList(),
                isRevoke,
                selectRoles(Relations.concatenate(roles, members)));
    }

    private AccessChange planGrants(
            List<WriteStatement.Privilege> privileges,
            List<Target> targets,
            List<Identifier> grantees,
            boolean isRevoke,
            boolean cascades) {
        targets.forEach(target -> authorizer.requireOwnership(target.object()));
        for (Identifier grantee : grantees) {
            // The grants of a user outlast its line in the users file.
            if (!isRevoke || targets.stream().noneMatch(target -> hasGrant(target.object(), grantee.text()))) {
                requireGrantee(grantee);
            }
        }
        List<AccessChange.ObjectGrants> objects = new ArrayList<>();
        for (Target target : targets) {
            List<Grant> grants = new ArrayList<>();
            for (WriteStatement.Privilege privilege : privileges) {
                grantees.forEach(grantee -> grants.addAll(expandPrivilege(privilege, target, grantee.text())));
            }
            objects.add(new AccessChange.ObjectGrants(target.object(), rules.findOwner(target.object()), grants));
        }
        return new AccessChange.GrantChange(objects, isRevoke, cascades, selectRoles(grantees));
    }

    private static List<Grant> expandPrivilege(WriteStatement.Privilege syntax, Target target, String grantee) {
        boolean hasColumns = !syntax.columnNames().isEmpty();
        String name = syntax.name().text().equals("temp")
                ? "temporary"
                : syntax.name().text();
        List<Privilege> applicable = target.object().listPrivileges().stream()
                .filter(privilege -> !hasColumns || privilege.appliesToColumns())
                .toList();
        List<Privilege> privileges = applicable.stream()
                .filter(privilege -> name.equals("all") || name.equalsIgnoreCase(privilege.name()))
                .toList();
        if (privileges.isEmpty()) {
            throw createInvalidError(
                    syntax.name().position(),
                    "Invalid privilege %s on %s%s; expected one of %s"
                            .formatted(
                                    name.toUpperCase(Locale.ROOT),
                                    hasColumns ? "columns of " : "",
                                    target.object(),
                                    applicable));
        }
        List<Grant> grants = new ArrayList<>();
        for (Privilege privilege : privileges) {
            if (!hasColumns) {
                grants.add(new Grant(grantee, privilege, null));
            }
            syntax.columnNames()
                    .forEach(column -> grants.add(new Grant(grantee, privilege, resolveColumn(target, column))));
        }
        return grants;
    }

    private static String resolveColumn(Target target, Identifier column) {
        List<String> matches = Names.selectBestMatches(target.columnNames(), name -> name, column.text());
        if (matches.size() != 1) {
            throw createInvalidError(
                    column.position(),
                    "Column '" + column + (matches.isEmpty() ? "' not found in " : "' is ambiguous in ")
                            + target.object());
        }
        return matches.getFirst();
    }

    private List<Target> resolveTargets(WriteStatement.GrantScope scope, List<QualifiedName> names) {
        return names.stream()
                .flatMap(name -> switch (scope) {
                    case TABLE -> Stream.of(new Target(resolver.resolveTable(name)));
                    case SCHEMA -> Stream.of(new Target(resolveSchema(name), List.of()));
                    case DATABASE -> Stream.of(new Target(resolveDatabase(name), List.of()));
                    case ALL_TABLES_IN_SCHEMA -> listRelations(resolveSchema(name));
                })
                .distinct()
                .toList();
    }

    private Stream<Target> listRelations(Securable schema) {
        return resolver.listTables().stream()
                .map(Target::new)
                .filter(target -> schema.equals(target.object().findSchema()));
    }

    private Securable resolveSchema(QualifiedName name) {
        String schemaName = resolver.findSchema(name.toString());
        if (schemaName == null) {
            throw createInvalidError(name.position(), "Schema '" + name + "' not found");
        }
        return Securable.ofSchema(schemaName);
    }

    private static Securable resolveDatabase(QualifiedName name) {
        if (!name.toString().equals(Securable.DATABASE.name())) {
            throw createInvalidError(
                    name.position(), "Database '" + name + "' not found; expected " + Securable.DATABASE.name());
        }
        return Securable.DATABASE;
    }

    private boolean hasGrant(Securable object, String grantee) {
        return rules.listGrants(object).stream()
                .anyMatch(grant -> grant.grantee().equals(grantee));
    }

    private void requireRole(Identifier name) {
        if (!rules.listRoleNames().contains(name.text())) {
            throw createInvalidError(name.position(), "Role '" + name + "' does not exist");
        }
    }

    /** Without a users file, any name may be that of a later user. */
    private void requireGrantee(Identifier name) {
        List<String> userNames = rules.listUserNames();
        if (!name.text().equals(Grant.PUBLIC)
                && !userNames.isEmpty()
                && !userNames.contains(name.text())
                && !rules.listRoleNames().contains(name.text())) {
            throw createInvalidError(
                    name.position(), "'" + name + "' is neither a role nor a user in this coordinator's users file");
        }
    }

    private Set<String> selectRoles(List<Identifier> names) {
        return names.stream()
                .map(Identifier::text)
                .filter(rules.listRoleNames()::contains)
                .collect(Collectors.toSet());
    }
}
