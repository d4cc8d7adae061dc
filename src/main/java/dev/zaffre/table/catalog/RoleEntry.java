package dev.zaffre.table.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A role, or the memberships of a user.
 *
 * @param roleNames the roles that were granted to it
 * @param revision changes with each grant to or of a role, which therefore conflicts with a concurrent DROP ROLE
 * @param id tells a role from a later one of its name; absent for a user, and for a role of cluster version 10
 */
public record RoleEntry(
        boolean isUser,
        List<String> roleNames,
        long revision,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long id) {
    public RoleEntry(boolean isUser, List<String> roleNames, long revision) {
        this(isUser, roleNames, revision, null);
    }
}
