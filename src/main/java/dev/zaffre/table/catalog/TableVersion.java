package dev.zaffre.table.catalog;

import com.google.common.base.Suppliers;
import com.google.common.collect.MapMaker;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.storage.file.MetadataCodec;
import dev.zaffre.table.coverage.StoredView;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestCodec;
import dev.zaffre.table.metadata.ManifestIndex;
import dev.zaffre.table.metadata.PartSubset;
import dev.zaffre.table.metadata.SplitSelection;
import dev.zaffre.table.metadata.TableScope;
import dev.zaffre.table.metadata.TableSplits;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A manifest, indexed for the queries of a coordinator. Immutable. */
public final class TableVersion {
    private final ManifestIndex index;
    private final TableEntry entry;
    private final boolean isOutdated;
    private final Supplier<TableSplits> splits;
    private final @Nullable StoredView view;
    private final @Nullable TableScope scope;
    private final Supplier<TableVersion> wholeScope = Suppliers.memoize(() -> addScope(
            TableScope.createManifest(
                    getManifest(), getManifest().parts(), getManifest().schema().rowCount()),
            null));
    private final Map<String, TableVersion> scopesByVersion =
            new MapMaker().concurrencyLevel(1).weakValues().makeMap();

    /** Shares the indexes of the parts that {@code previous} has too. */
    private TableVersion(
            Manifest manifest,
            TableEntry entry,
            boolean isOutdated,
            @Nullable StoredView view,
            @Nullable TableScope scope,
            @Nullable TableVersion previous) {
        this.entry = entry;
        this.view = view;
        this.scope = scope;
        this.isOutdated = isOutdated;
        index = new ManifestIndex(manifest, previous == null ? null : previous.index);
        splits = Suppliers.memoize(() -> new TableSplits(index));
    }

    /** Reads only the blobs that {@code previous} lacks. */
    public static TableVersion read(TableEntry entry, ManifestCodec.BlobReader blobs, @Nullable TableVersion previous)
            throws IOException {
        List<String> blobIds = entry.blobIds();
        byte[] root = blobs.readBlob(blobIds.getFirst());
        Manifest manifest = ManifestCodec.decode(
                blobIds,
                id -> id.equals(blobIds.getFirst()) ? root : blobs.readBlob(id),
                previous == null ? List.of() : previous.getManifest().parts());
        StoredView view = entry.viewBlobId() == null
                ? null
                : StoredView.decode(entry.viewBlobId(), blobs, previous == null ? null : previous.view);
        return new TableVersion(manifest, entry, MetadataCodec.hasEarlierFormat(root), view, null, previous);
    }

    /** Returns a version without files, whose queries fail with {@code failure}. */
    static TableVersion ofFailure(String name, TableEntry entry, String failure) {
        return new TableVersion(Manifest.ofFailure(name, failure), entry, false, null, null, null);
    }

    /** Returns a version whose scans read only the disjoint {@code files}. Plans can name it for as long as it is reachable. */
    public TableVersion createScope(Collection<PartSubset> files) {
        TableScope newScope = new TableScope(files);
        return addScope(newScope.createManifest(getManifest()), newScope);
    }

    /** Returns the scope that has every file. */
    public TableVersion getWholeScope() {
        return wholeScope.get();
    }

    private TableVersion addScope(Manifest manifest, @Nullable TableScope newScope) {
        TableVersion table = new TableVersion(manifest, entry, isOutdated, view, newScope, this);
        scopesByVersion.put(manifest.schema().version(), table);
        return table;
    }

    /** Returns this table or the one of its scopes that has {@code version}. */
    @Nullable
    TableVersion findVersion(String version) {
        return getManifest().schema().version().equals(version) ? this : scopesByVersion.get(version);
    }

    /** Returns the definition and the coverage if the table has the states of a materialized view. */
    public @Nullable StoredView getView() {
        return view;
    }

    /** Returns the schema that users see. A materialized view has the columns of its query, and not those of its states. */
    TableSchema getPublicSchema() {
        TableSchema schema = getManifest().schema();
        return view == null
                ? schema
                : new TableSchema(
                        schema.name(),
                        schema.version(),
                        view.getDefinition().listOutputColumns().stream()
                                .map(column ->
                                        new TableSchema.TableColumn(column.name(), column.type(), 0, 0, null, null))
                                .toList(),
                        schema.rowCount(),
                        null);
    }

    /** Returns those of {@code candidates}, which are from {@link #getAllSplits}, that a scan of this version reads. */
    SplitSelection restrictSplits(SplitSelection candidates) {
        return scope == null ? candidates : scope.restrictSplits(candidates);
    }

    public Manifest getManifest() {
        return index.getManifest();
    }

    public ManifestIndex getIndex() {
        return index;
    }

    /** Returns whether the manifest is stored in an earlier format, so that each start converts it until it is committed again. */
    public boolean isOutdated() {
        return isOutdated;
    }

    public TableSplits getAllSplits() {
        return splits.get();
    }

    public Set<String> listBlobIds() {
        Set<String> blobIds = new HashSet<>(ManifestCodec.listBlobIds(entry.blobIds(), getManifest()));
        Optional.ofNullable(entry.viewBlobId()).ifPresent(blobIds::add);
        if (view != null) {
            blobIds.addAll(view.listSetBlobIds());
        }
        return blobIds;
    }

    /** Throws DATA_CORRUPT if the table's files could not be imported. */
    void requireReadable() {
        String failure = getManifest().schema().failure();
        if (failure != null) {
            throw new ZaffreException(ErrorCode.DATA_CORRUPT, failure);
        }
    }
}
