package dev.zaffre.plan.access;

import java.util.Set;

/** A user or a role. {@code granteeNames} has its name, its direct and indirect roles, and {@link Grant#PUBLIC}. */
public record Principal(String name, boolean isAdministrator, Set<String> granteeNames) {}
