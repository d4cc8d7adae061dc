package dev.zaffre.table.catalog;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The current version of a table, or of the states of a materialized view.
 *
 * @param id drawn when the table is created or replaced
 * @param blobIds the root of its manifest, or all blobs of one in stored format 4
 * @param viewBlobId for a materialized view, the root of its definition and coverage
 * @param dependentViewNames the materialized views that read the table; so their creation conflicts with its changes
 */
public record TableEntry(
        long id,
        List<String> blobIds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String viewBlobId,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> dependentViewNames) {
    public TableEntry {
        dependentViewNames = List.copyOf(requireNonNullElse(dependentViewNames, List.of()));
    }

    public TableEntry(long id, List<String> blobIds) {
        this(id, blobIds, null, List.of());
    }

    public boolean isView() {
        return viewBlobId != null;
    }

    TableEntry withDependentViews(List<String> viewNames) {
        return new TableEntry(id, blobIds, viewBlobId, viewNames);
    }
}
