package dev.zaffre.plan.access;

import com.google.common.collect.Collections2;
import dev.zaffre.columnar.Column;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewDefinition;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one principal may do. A refusal is PERMISSION_DENIED. It records the facts on which its decisions rely, so that a
 * cached plan is used only while they hold. Not thread-safe.
 */
public final class Authorizer {
    private record Subject(String principalName, Securable object) {}

    /** The owner of what no user has created. */
    private static final Principal ADMINISTRATORS = new Principal("", /* isAdministrator= */ true, Set.of());

    private final Principal principal;

    /** Whether the statement's user is an administrator. {@link #principal} may instead be the owner of a view. */
    private final boolean isUserAdministrator;

    private final AccessRules rules;
    private final Map<Subject, Rights> rightsBySubject;
    private final Map<Securable, @Nullable String> ownersByView;

    public Authorizer(Principal principal, AccessRules rules) {
        this(principal, principal.isAdministrator(), rules, new HashMap<>(), new HashMap<>());
    }

    private Authorizer(
            Principal principal,
            boolean isUserAdministrator,
            AccessRules rules,
            Map<Subject, Rights> rightsBySubject,
            Map<Securable, @Nullable String> ownersByView) {
        this.principal = principal;
        this.isUserAdministrator = isUserAdministrator;
        this.rules = rules;
        this.rightsBySubject = rightsBySubject;
        this.ownersByView = ownersByView;
    }

    /** Returns an authorizer that permits everything. */
    public static Authorizer createUnrestricted() {
        return new Authorizer(ADMINISTRATORS, AccessRules.NONE);
    }

    public Principal getPrincipal() {
        return principal;
    }

    public AccessRules getRules() {
        return rules;
    }

    /** Returns the authorizer for the definition of {@code view}: that of its owner, unless the statement's user is an administrator. */
    public Authorizer switchToOwner(Securable view) {
        if (isUserAdministrator) {
            return this;
        }
        String ownerName = rules.findOwner(view);
        ownersByView.put(view, ownerName);
        return new Authorizer(
                ownerName == null ? ADMINISTRATORS : getPrincipal(ownerName),
                isUserAdministrator,
                rules,
                rightsBySubject,
                ownersByView);
    }

    public Rights getRights(Securable object) {
        if (principal.equals(ADMINISTRATORS)) {
            return Rights.ALL;
        }
        return rightsBySubject.computeIfAbsent(
                new Subject(principal.name(), object), _ -> Rights.compute(principal, object, rules));
    }

    /**
     * Returns whether listings show the size of {@code object}. That of a materialized view follows the current rows of its tables, so
     * its owner must still be allowed to read them.
     */
    public boolean canSeeSize(Securable object) {
        ViewDefinition view = rules.findMaterializedView(object);
        return view == null || switchToOwner(object).canReadColumns(view);
    }

    /** Returns whether {@link #requireColumns} would succeed. */
    public boolean canReadColumns(ViewDefinition view) {
        return view.getColumnsByTable().entrySet().stream()
                .allMatch(read -> hasColumnPrivilege(
                        Privilege.SELECT,
                        Securable.ofRelation(read.getKey()),
                        Collections2.transform(read.getValue(), Column::name)));
    }

    /** Returns whether listings show {@code object}, which takes any privilege on it and the use of its schema. */
    public boolean canSee(Securable object) {
        return !getRights(object).isEmpty() && canUseSchema(object);
    }

    /** Returns those of {@code tables} that listings show, each with only the columns on which a privilege is held, and without rows unless it {@link #canSeeSize}. */
    public List<TableSchema> selectVisibleTables(List<TableSchema> tables) {
        return principal.isAdministrator()
                ? tables
                : tables.stream()
                        .filter(table -> canSee(Securable.ofTable(table)))
                        .map(this::removeHiddenColumns)
                        .toList();
    }

    /** Returns {@code table} as listings show it, or throws if they do not. */
    public TableSchema requireVisibleColumns(TableSchema table) {
        if (!canSee(Securable.ofTable(table))) {
            requirePrivilege(Privilege.SELECT, Securable.ofTable(table));
        }
        return removeHiddenColumns(table);
    }

    /** Returns whether {@link #requirePrivilege} would succeed. */
    public boolean hasPrivilege(Privilege privilege, Securable object) {
        return canUseSchema(object) && getRights(object).hasPrivilege(privilege, null);
    }

    /** Returns whether {@link #requireColumnPrivilege} would succeed. */
    public boolean hasColumnPrivilege(Privilege privilege, Securable object, Collection<String> columnNames) {
        Rights rights = getRights(object);
        return canUseSchema(object)
                && rights.hasPrivilegeOnAnyColumn(privilege)
                && columnNames.stream().allMatch(name -> rights.hasPrivilege(privilege, name));
    }

    public void requirePrivilege(Privilege privilege, Securable object) {
        requireSchemaUsage(object);
        if (!getRights(object).hasPrivilege(privilege, null)) {
            throw createDenial(privilege, object, null);
        }
    }

    /** Without {@code columnNames}, the privilege on any column suffices. */
    public void requireColumnPrivilege(Privilege privilege, Securable object, Collection<String> columnNames) {
        requireSchemaUsage(object);
        Rights rights = getRights(object);
        if (!rights.hasPrivilegeOnAnyColumn(privilege)) {
            throw createDenial(privilege, object, null);
        }
        for (String name : columnNames) {
            if (!rights.hasPrivilege(privilege, name)) {
                throw createDenial(privilege, object, name);
            }
        }
    }

    /** Requires SELECT on the columns that {@code view} reads. */
    public void requireColumns(ViewDefinition view) {
        view.getColumnsByTable()
                .forEach((key, columns) -> requireColumnPrivilege(
                        Privilege.SELECT, Securable.ofRelation(key), Collections2.transform(columns, Column::name)));
    }

    public void requireOwnership(Securable object) {
        requireSchemaUsage(object);
        if (!getRights(object).isOwner()) {
            throw createError("is not the owner of " + object);
        }
    }

    /** {@code action} completes "Only an admin may". */
    public void requireAdministrator(String action) {
        if (!principal.isAdministrator()) {
            throw createError("is not an admin. Only an admin may " + action);
        }
    }

    public ZaffreException createDenial(Privilege privilege, Securable object, @Nullable String columnName) {
        return createError("lacks the " + privilege + " privilege on "
                + (columnName == null ? "" : "column " + columnName + " of ") + object);
    }

    /** Returns the decisions so far, for {@link #agreesWith}, without a reference to their version of the catalog. */
    public Authorizer detachRules() {
        return new Authorizer(principal, isUserAdministrator, AccessRules.NONE, rightsBySubject, ownersByView);
    }

    /** Returns whether this authorizer would make all decisions of {@code earlier}, which makes no more. */
    public boolean agreesWith(Authorizer earlier) {
        if (principal.isAdministrator() || earlier.principal.isAdministrator()) {
            return principal.isAdministrator() == earlier.principal.isAdministrator();
        }
        return principal.name().equals(earlier.principal.name())
                && earlier.ownersByView.entrySet().stream()
                        .allMatch(entry -> Objects.equals(entry.getValue(), rules.findOwner(entry.getKey())))
                && earlier.rightsBySubject.entrySet().stream()
                        .allMatch(entry -> entry.getValue()
                                .equals(Rights.compute(
                                        getPrincipal(entry.getKey().principalName()),
                                        entry.getKey().object(),
                                        rules)));
    }

    private Principal getPrincipal(String name) {
        return name.equals(principal.name()) ? principal : rules.getPrincipal(name);
    }

    private TableSchema removeHiddenColumns(TableSchema table) {
        Rights rights = getRights(Securable.ofTable(table));
        return new TableSchema(
                table.name(),
                table.version(),
                table.columns().stream()
                        .filter(column -> rights.canSeeColumn(column.name()))
                        .toList(),
                canSeeSize(Securable.ofTable(table)) ? table.rowCount() : 0,
                table.lookupKey(),
                table.failure());
    }

    private boolean canUseSchema(Securable object) {
        Securable schema = object.findSchema();
        return schema == null || getRights(schema).hasPrivilege(Privilege.USAGE, null);
    }

    private void requireSchemaUsage(Securable object) {
        Securable schema = object.findSchema();
        if (schema != null) {
            requirePrivilege(Privilege.USAGE, schema);
        }
    }

    private ZaffreException createError(String problem) {
        return new ZaffreException(ErrorCode.PERMISSION_DENIED, "User " + principal.name() + " " + problem);
    }
}
