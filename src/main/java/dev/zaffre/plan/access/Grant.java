package dev.zaffre.plan.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One privilege on an object. Its JSON form is part of the stored format.
 *
 * @param grantee a user, a role or {@link #PUBLIC}
 * @param columnName absent for the whole object
 */
public record Grant(
        String grantee,
        Privilege privilege,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String columnName) {
    /** The role of which every user is a member. */
    public static final String PUBLIC = "public";
}
