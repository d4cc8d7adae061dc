package dev.zaffre.sql.binder;

import java.util.Set;

/** A record for a system relation, of which some components may not be known yet. Their columns are NULL. */
public interface IncompleteRow {
    Set<String> listUnknownComponents();
}
