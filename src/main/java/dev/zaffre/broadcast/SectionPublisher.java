package dev.zaffre.broadcast;

import static java.util.Objects.requireNonNull;

import dev.zaffre.broadcast.cache.SectionCache;
import dev.zaffre.broadcast.cache.SectionOrigin;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.Futures;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.join.image.ColumnPatch;
import dev.zaffre.join.image.ColumnPatchWriter;
import dev.zaffre.join.image.ColumnSection;
import dev.zaffre.join.image.IndexPatch;
import dev.zaffre.join.image.KeyIndex;
import dev.zaffre.join.image.NumberedColumn;
import dev.zaffre.join.image.RowOrder;
import dev.zaffre.join.image.SectionFile;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.join.image.SectionId.IndexSummary;
import dev.zaffre.join.image.SectionWriter;
import dev.zaffre.join.image.StagedTable;
import dev.zaffre.memory.MemoryContext;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the sections of one build, which are written in table order, to the cache. If the worker holds another version of
 * a shared image, the index continues that version's {@link KeyNumbering}, the columns are reordered by its numbers, and
 * each section is reused or gets a patch where it can. The index comes first; several threads may then add columns.
 */
final class SectionPublisher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SectionPublisher.class);

    private final SectionCache cache;
    private final ImageFormat format;
    private final BuildRequest request;
    private final StagedTable table;
    private final MemoryContext memory;
    private final Set<SectionFile> ownedFiles = ConcurrentHashMap.newKeySet();
    private final List<SectionCache.Reference> references = new CopyOnWriteArrayList<>();

    private @Nullable IndexSummary index;
    /** Absent if the index is in table order. */
    private @Nullable RowOrder order;

    SectionPublisher(SectionCache cache, ImageFormat format, BuildRequest request, StagedTable table) {
        this.cache = cache;
        this.format = format;
        this.request = request;
        this.table = table;
        memory = table.createScratchMemory();
    }

    /** Returns a file that {@link #close} deletes unless it has been added to the cache. */
    SectionFile writeFile(SectionWriter writer) {
        SectionFile file = format.writeFile(writer);
        ownedFiles.add(file);
        return file;
    }

    /** Makes the columns belong to an index of an earlier build. Without an {@code origin}, it is on this worker. */
    void useIndex(SectionId id, @Nullable SectionOrigin origin) {
        index = id.index();
        if (!index.inTableOrder()) {
            KeyIndex keyIndex =
                    (KeyIndex) Futures.getResult(acquireSection(id, origin).getView());
            order = computeOrder(keyIndex, keyIndex.getRowCount());
        } else if (index.rowCount() != table.getRowCount()) {
            throw new ZaffreException(
                    ErrorCode.DATA_CORRUPT,
                    "The index of broadcast image %s has %d rows, but its table now gave %d"
                            .formatted(request.imageId(), index.rowCount(), table.getRowCount()));
        }
    }

    SectionId addIndex(SectionFile file) {
        KeyIndex tableIndex = openIndex(file);
        SectionCache.Reference base = tryOpenBase(SectionId.INDEX_NAME, null);
        SectionId continuedId = base == null ? null : tryContinueIndex(base, tableIndex);
        if (continuedId != null) {
            return continuedId;
        }
        index = summarizeIndex(tableIndex, true);
        return addSection(SectionId.INDEX_NAME, null, file);
    }

    SectionId addColumn(String name, Type type, SectionFile file) {
        SectionCache.Reference base = tryOpenBase(name, type);
        if (base == null && order == null) {
            return addSection(name, type, file);
        }
        NumberedColumn column = new NumberedColumn(file.getVerifiedBuffer(), type, order, memory);
        SectionId patchedId = base == null ? null : tryPatchColumn(base, type, column);
        return patchedId != null
                ? patchedId
                : addSection(name, type, order == null ? file : writeFile(column.createWriter()));
    }

    static IndexSummary summarizeIndex(KeyIndex index, boolean isInTableOrder) {
        return new IndexSummary(
                index.getNumbering().getId(), index.getRowCount(), index.getGroups() == null, isInTableOrder);
    }

    @Override
    public void close() {
        references.forEach(SectionCache.Reference::close);
        ownedFiles.forEach(SectionFile::close);
        memory.close();
    }

    private @Nullable SectionId tryContinueIndex(SectionCache.Reference base, KeyIndex tableIndex) {
        KeyIndex baseIndex = (KeyIndex) base.getView().resultNow();
        if (!IndexPatch.canContinue(baseIndex, tableIndex)) {
            return null;
        }
        SectionFile patchFile = writeFile(IndexPatch.compareKeys(baseIndex, table, request.keys()));
        IndexPatch patch = new IndexPatch(baseIndex, patchFile.getVerifiedBuffer());
        if (patch.hasTooManyDeadNumbers(table.getRowCount())) {
            return null;
        }
        if (patch.isEmpty()) {
            adoptIndex(baseIndex, baseIndex);
            return addUnchangedSection(base.getId());
        }
        SectionFile file = writeFile(patch.createIndexWriter(memory));
        adoptIndex(openIndex(file), baseIndex);
        return addPatchedSection(base.getId(), patchFile, file);
    }

    private @Nullable SectionId tryPatchColumn(SectionCache.Reference base, Type type, NumberedColumn column) {
        ColumnSection baseColumn = (ColumnSection) base.getView().resultNow();
        ColumnPatchWriter patchWriter = ColumnPatchWriter.compareColumns(baseColumn, column, memory);
        if (patchWriter == null) {
            return null;
        }
        if (patchWriter.isEmpty(baseColumn)) {
            return addUnchangedSection(base.getId());
        }
        SectionFile patchFile = writeFile(patchWriter);
        SectionFile file = writeFile(
                new ColumnPatch(baseColumn, patchFile.getVerifiedBuffer(), type, memory).createColumnWriter());
        return addPatchedSection(base.getId(), patchFile, file);
    }

    /** It probes {@code baseIndex}, which is usually resident. Each probe of a new file would copy and verify a block. */
    private void adoptIndex(KeyIndex continuedIndex, KeyIndex baseIndex) {
        order = computeOrder(baseIndex, continuedIndex.getRowCount());
        index = summarizeIndex(continuedIndex, order == null);
    }

    private @Nullable RowOrder computeOrder(KeyIndex keyIndex, int numberCount) {
        RowOrder rowOrder = new RowOrder(
                numberCount,
                writeFile(RowOrder.createWriter(keyIndex, numberCount, table, request.keys()))
                        .getVerifiedBuffer());
        return rowOrder.isIdentity() ? null : rowOrder;
    }

    private SectionId addSection(String name, @Nullable Type type, SectionFile file) {
        SectionId id =
                createId(name, type, file.getContentHash(), file.getBuffer().size(), null);
        transferFile(id, file);
        return id;
    }

    /** The patch of {@code baseId} still serves the workers that lack the base. */
    private SectionId addUnchangedSection(SectionId baseId) {
        SectionId id = createId(baseId.name(), baseId.type(), baseId.contentHash(), baseId.size(), baseId.patch());
        cache.addId(id);
        return id;
    }

    private SectionId addPatchedSection(SectionId baseId, SectionFile patchFile, SectionFile file) {
        SectionId.Patch patch = new SectionId.Patch(
                baseId.contentHash(),
                patchFile.getContentHash(),
                patchFile.getBuffer().size());
        SectionId id = createId(
                baseId.name(),
                baseId.type(),
                file.getContentHash(),
                file.getBuffer().size(),
                patch);
        transferFile(id.getPatchId(), patchFile);
        transferFile(id, file);
        return id;
    }

    private void transferFile(SectionId id, SectionFile file) {
        ownedFiles.remove(file);
        cache.addSection(id, file);
    }

    private SectionId createId(
            String name, @Nullable Type type, long contentHash, long size, SectionId.@Nullable Patch patch) {
        return new SectionId(
                request.imageId(), request.shared(), requireNonNull(index), name, type, contentHash, size, patch);
    }

    /** Returns the loaded section of another version; absent if this worker has no intact one. */
    private SectionCache.@Nullable Reference tryOpenBase(String name, @Nullable Type type) {
        SectionId baseId = request.shared() ? cache.findBase(SectionId.Series.of(request.imageId(), name, type)) : null;
        if (baseId == null) {
            return null;
        }
        SectionCache.Reference reference = acquireSection(baseId, null);
        try {
            var _ = Futures.getResult(reference.getView());
            return reference;
        } catch (ZaffreException e) {
            LOGGER.warn("Cannot compare a new table version with the {}: {}", baseId, e.getMessage());
            return null;
        }
    }

    private SectionCache.Reference acquireSection(SectionId id, @Nullable SectionOrigin origin) {
        SectionCache.Reference reference = cache.acquireShared(
                id, origin, request.background() ? SectionCache.Purpose.PREFETCH : SectionCache.Purpose.PREREQUISITE);
        references.add(reference);
        return reference;
    }

    private static KeyIndex openIndex(SectionFile file) {
        return new KeyIndex(file.getVerifiedBuffer(), file.getContentHash());
    }
}
