package dev.zaffre.table.catalog;

import dev.zaffre.plan.access.Grant;
import java.util.List;

/** All grants on one object. An object without an entry has the default grants of its kind. */
public record GrantsEntry(List<Grant> grants) {}
