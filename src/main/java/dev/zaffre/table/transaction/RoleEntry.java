package dev.zaffre.table.transaction;

import java.util.List;

/**
 * A role, or the memberships of a user.
 *
 * @param roleNames the roles that were granted to it
 * @param revision changes with each grant to or of a role, which therefore conflicts with a concurrent DROP ROLE
 */
public record RoleEntry(boolean isUser, List<String> roleNames, long revision) {}
