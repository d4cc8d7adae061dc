package dev.zaffre.table.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.PlainView;
import dev.zaffre.storage.file.IoErrors;
import dev.zaffre.table.catalog.CatalogLimits;
import dev.zaffre.table.catalog.CatalogState;
import dev.zaffre.table.catalog.CatalogUpdate;
import dev.zaffre.table.catalog.EntryKind;
import dev.zaffre.table.catalog.StoredEntry;
import dev.zaffre.table.catalog.TableSet;
import dev.zaffre.table.metadata.ManifestCodec.BlobReader;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** The uncommitted result of some operations on one version of the catalog. Immutable. */
public final class CatalogDraft {
    /** For the key, the nodes of the maps and the small values of one version of an entry. */
    private static final int BYTES_PER_WRITE = 1 << 10;

    private final TableSet base;
    private final CatalogUpdate update;
    private final BlobReader blobs;
    private final Supplier<TableSet> tables;

    /** The entries of {@link #update} except the grants, in a form that shares its nodes with the preceding drafts. */
    private final PMap<String, Optional<StoredEntry>> entriesByKey;

    public CatalogDraft(TableSet base, BlobReader blobs) {
        this.base = base;
        this.blobs = blobs;
        update = new CatalogUpdate(base.getState());
        tables = () -> base;
        entriesByKey = HashTreePMap.empty();
    }

    private CatalogDraft(
            TableSet base, CatalogUpdate update, PMap<String, Optional<StoredEntry>> entriesByKey, BlobReader blobs) {
        this.entriesByKey = entriesByKey;
        this.base = base;
        this.update = update;
        this.blobs = blobs;
        tables = Suppliers.memoize(this::loadTables);
    }

    /** Returns the tables after the operations. To scan them, pin them while the base is pinned. */
    public TableSet getTables() {
        return tables.get();
    }

    public CatalogDraft applyOperation(Operation operation) {
        CatalogUpdate step = new CatalogUpdate(getTables().getState());
        try {
            operation.applyTo(getTables(), step);
        } catch (IOException e) {
            throw createManifestError(e);
        }
        CatalogUpdate combined = copyUpdate(base);
        combined.getNewBlobs().keySet().retainAll(listUsedBlobIds());
        combined.addUpdate(step);
        // A BoundOperation reads no grants from its planned state, so it must not retain each version of them.
        Map<String, Optional<StoredEntry>> retained =
                Maps.filterKeys(step.getEntriesByKey(), key -> !EntryKind.GRANTS.hasKey(key));
        CatalogDraft result = new CatalogDraft(base, combined, entriesByKey.plusAll(retained), blobs);
        // The commit checks this too, but a transaction must not fill the heap before it.
        if (step.addsDefinitions()) {
            CatalogLimits.DEFAULT.requireCapacity(base, result.getTables().getGrowth());
        }
        return result;
    }

    /** Returns the same changes to {@code latest}, or null if the operations must be applied to it again. */
    @Nullable
    CatalogDraft tryRebase(TableSet latest) {
        if (latest.equals(base)) {
            return this;
        }
        return update.conflictsWith(latest.getState())
                ? null
                : new CatalogDraft(latest, copyUpdate(latest), entriesByKey, blobs);
    }

    /**
     * Returns {@code operation} without a reference to the state of this draft. Each state has a copy of all written entries, so those
     * of a transaction together are quadratic in its statements.
     */
    Operation detachOperation(Operation operation) {
        if (operation instanceof BoundOperation bound
                && bound.getPlanned().get().equals(getTables().getState())) {
            CatalogState baseState = base.getState();
            Map<String, Optional<StoredEntry>> entries = entriesByKey;
            return new BoundOperation(bound.operation(), () -> baseState.applyEntries(entries));
        }
        return operation;
    }

    /** Returns the heap of the entries that this draft has written since {@code previous}. Replaced versions stay reachable, except those of grants. */
    long estimateAddedBytes(CatalogDraft previous) {
        CatalogState previousState = previous.getTables().getState();
        long writtenBytes = Math.max(0, estimateGrantBytes() - previous.estimateGrantBytes());
        for (Map.Entry<String, Optional<StoredEntry>> write : entriesByKey.entrySet()) {
            if (!write.getValue().equals(previous.entriesByKey.get(write.getKey()))) {
                writtenBytes += BYTES_PER_WRITE
                        + write.getValue()
                                .filter(entry -> !keepsViewDefinition(previousState, write.getKey(), entry))
                                .map(StoredEntry::bulkByteCount)
                                .orElse(0L);
            }
        }
        return Math.max(
                writtenBytes,
                getTables().getUsage().byteCount()
                        - previous.getTables().getUsage().byteCount());
    }

    private long estimateGrantBytes() {
        return Maps.filterKeys(update.getEntriesByKey(), EntryKind.GRANTS::hasKey).values().stream()
                .mapToLong(entry ->
                        BYTES_PER_WRITE + entry.map(StoredEntry::bulkByteCount).orElse(0L))
                .sum();
    }

    private static boolean keepsViewDefinition(CatalogState state, String key, StoredEntry entry) {
        if (!(entry.value() instanceof PlainView view)) {
            return false;
        }
        PlainView previous = state.findEntry(EntryKind.VIEW, EntryKind.VIEW.parseEntryName(key));
        return previous != null
                && previous.text().equals(view.text())
                && previous.columns().equals(view.columns());
    }

    CatalogUpdate createUpdate() {
        CatalogUpdate copy = copyUpdate(base);
        copy.bindLimits(base, tables);
        return copy;
    }

    public static ZaffreException createManifestError(IOException cause) {
        return new ZaffreException(
                ErrorCode.DATA_UNAVAILABLE,
                "Cannot store the manifest: " + IoErrors.describeError(cause) + "; no table was changed",
                cause);
    }

    private CatalogUpdate copyUpdate(TableSet newBase) {
        CatalogUpdate copy = new CatalogUpdate(newBase.getState());
        copy.addUpdate(update);
        return copy;
    }

    /** Leaves out the manifests that a later operation has replaced. */
    private Set<String> listUsedBlobIds() {
        Set<String> blobIds = new HashSet<>();
        if (!update.getNewBlobs().isEmpty()) {
            for (String name : getTables().getState().listChangedNames(EntryKind.TABLE, base.getState())) {
                getTables().findTable(name).ifPresent(table -> blobIds.addAll(table.listBlobIds()));
            }
        }
        return blobIds;
    }

    private TableSet loadTables() {
        try {
            return base.advanceTo(
                    update.applyTo(base.getState()),
                    id -> update.getNewBlobs().containsKey(id)
                            ? requireNonNull(update.getNewBlobs().get(id))
                            : blobs.readBlob(id),
                    !base.getUnloadedNames().isEmpty());
        } catch (IOException e) {
            throw createManifestError(e);
        }
    }
}
