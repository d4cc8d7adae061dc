package dev.zaffre.table.catalog;

import java.io.IOException;
import java.util.function.Consumer;

/** Adds entries to each update of a change, before the attempt to commit it. */
public interface UpdateExtension {
    /** Before each plan for a view, it passes the name of the fact table to {@code beginAggregation}, so that appends continue meanwhile. */
    void extendUpdate(CatalogUpdate update, Consumer<String> beginAggregation) throws IOException;
}
