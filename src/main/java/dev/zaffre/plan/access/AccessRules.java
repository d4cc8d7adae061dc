package dev.zaffre.plan.access;

import dev.zaffre.plan.ViewDefinition;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The users, roles, owners and grants of one version of the catalog. */
public interface AccessRules {
    /** The rules of a catalog that has only administrators. */
    AccessRules NONE = new AccessRules() {};

    /** Returns the user or role with {@code name}. An unknown name has only the privileges of PUBLIC, and those that remain for it. */
    default Principal getPrincipal(String name) {
        return new Principal(name, /* isAdministrator= */ true, Set.of(name, Grant.PUBLIC));
    }

    /** Returns null if only the administrators own {@code object}. */
    default @Nullable String findOwner(Securable object) {
        return null;
    }

    /** Returns null unless {@code object} is a materialized view. */
    default @Nullable ViewDefinition findMaterializedView(Securable object) {
        return null;
    }

    default List<Grant> listGrants(Securable object) {
        return List.of();
    }

    default List<String> listUserNames() {
        return List.of();
    }

    default List<String> listRoleNames() {
        return List.of();
    }

    /** Returns the roles that were granted to the user or role {@code memberName} itself. */
    default List<String> listDirectRoles(String memberName) {
        return List.of();
    }
}
