package dev.zaffre.table.transaction;

import com.google.common.collect.Maps;
import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.ViewDefinition;
import dev.zaffre.plan.access.AccessRules;
import dev.zaffre.plan.access.Grant;
import dev.zaffre.plan.access.Principal;
import dev.zaffre.plan.access.Privilege;
import dev.zaffre.plan.access.Securable;
import dev.zaffre.table.catalog.AccessEntries;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.RoleEntry;
import dev.zaffre.table.catalog.SchemaEntry;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.catalog.ViewCoverage;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The access rules of {@code tables}.
 *
 * @param isAdministratorByUser the users of this coordinator
 */
public record CatalogAccess(TableSet tables, Map<String, Boolean> isAdministratorByUser) implements AccessRules {
    /** The user of a coordinator without a users file. What it creates belongs to the administrators. */
    public static final String ANONYMOUS_NAME = "anonymous";

    @Override
    public Principal getPrincipal(String name) {
        return createPrincipal(name, isAdministratorByUser.getOrDefault(name, false));
    }

    public Principal createPrincipal(String name, boolean isAdministrator) {
        Set<String> granteeNames = new HashSet<>(Set.of(Grant.PUBLIC));
        collectRoles(name, granteeNames);
        return new Principal(name, isAdministrator, granteeNames);
    }

    @Override
    public @Nullable String findOwner(Securable object) {
        String name = findCreator(object);
        return ANONYMOUS_NAME.equals(name) ? null : name;
    }

    @Override
    public @Nullable ViewDefinition findMaterializedView(Securable object) {
        ViewCoverage view = object.kind() == Securable.Kind.RELATION ? tables.findView(object.name()) : null;
        return view == null ? null : view.getDefinition();
    }

    @Override
    public List<Grant> listGrants(Securable object) {
        List<Grant> grants = AccessEntries.findGrants(tables.getState(), object);
        if (grants != null) {
            return grants;
        }
        return switch (object.kind()) {
            case DATABASE -> grantToPublic(Privilege.TEMPORARY);
            case SCHEMA -> object.equals(Securable.PUBLIC_SCHEMA) ? grantToPublic(Privilege.USAGE) : List.of();
            case RELATION -> isLoadedByCommand(object) ? grantToPublic(Privilege.SELECT) : List.of();
            case LOOKUP_TABLE -> findHiddenTable(object).map(this::listGrants).orElse(grantToPublic(Privilege.SELECT));
        };
    }

    @Override
    public List<String> listUserNames() {
        return isAdministratorByUser.keySet().stream().sorted().toList();
    }

    @Override
    public List<String> listRoleNames() {
        return List.copyOf(Maps.filterValues(tables.getState().getEntries(EntryKind.ROLE), entry -> !entry.isUser())
                .keySet());
    }

    @Override
    public List<String> listDirectRoles(String memberName) {
        RoleEntry entry = tables.getState().findEntry(EntryKind.ROLE, memberName);
        return entry == null ? List.of() : entry.roleNames();
    }

    /** Returns the import that {@code lookupTable} has replaced, whose grants it inherits. */
    Optional<Securable> findHiddenTable(Securable lookupTable) {
        return tables.getState().findTableName(lookupTable.name()).map(Securable::ofRelation);
    }

    /** Returns the user whose statement created {@code object}, if any. */
    private @Nullable String findCreator(Securable object) {
        return switch (object.kind()) {
            case RELATION -> {
                PlainView view = tables.getState().findEntry(EntryKind.VIEW, object.name());
                yield view != null
                        ? view.owner()
                        : tables.findTable(object.name())
                                .map(table -> table.getManifest().properties().owner())
                                .orElse(null);
            }
            case SCHEMA -> {
                SchemaEntry schema = tables.getState().findEntry(EntryKind.SCHEMA, object.name());
                yield schema == null ? null : schema.owner();
            }
            case DATABASE, LOOKUP_TABLE -> null;
        };
    }

    private boolean isLoadedByCommand(Securable relation) {
        return tables.findTable(relation.name()).isPresent() && findCreator(relation) == null;
    }

    private void collectRoles(String name, Set<String> names) {
        if (names.add(name)) {
            listDirectRoles(name).forEach(role -> collectRoles(role, names));
        }
    }

    private static List<Grant> grantToPublic(Privilege privilege) {
        return List.of(new Grant(Grant.PUBLIC, privilege, null));
    }
}
