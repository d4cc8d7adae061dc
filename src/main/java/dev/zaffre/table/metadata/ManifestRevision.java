package dev.zaffre.table.metadata;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.storage.file.ContentHash;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the next version of a table, and rebuilds only the parts of its manifest that change. Not thread-safe. */
public final class ManifestRevision {
    /** {@code outputs} have the same rows as {@code inputs}. */
    public record Rewrite(List<Manifest.Entry> inputs, List<Manifest.Entry> outputs) {}

    private final ManifestIndex base;
    private final List<Rewrite> rewrites = new ArrayList<>();
    private final Map<Long, List<Manifest.Entry>> replacementsByFileId = new HashMap<>();
    /** By the id of the last input. */
    private final Map<Long, List<Manifest.Entry>> inputsByFileId = new HashMap<>();

    private final Map<Long, Long> originsByFileId = new HashMap<>();
    private final List<Manifest> sources = new ArrayList<>();

    private final List<Lineage> deletedLineages = new ArrayList<>();
    private TableProperties properties;
    private LoadHistory loadHistory;
    private @Nullable Manifest movedManifest;
    private long removedRowCount;

    public ManifestRevision(ManifestIndex base) {
        this.base = base;
        properties = base.getManifest().properties();
        loadHistory = base.getManifest().loadHistory();
        sources.add(base.getManifest());
    }

    /** Puts {@code outputs}, which have some or all of the rows of {@code inputs}, at the position of the last input. */
    public void replaceFiles(List<Manifest.Entry> inputs, List<Manifest.Entry> outputs) {
        inputs.forEach(input -> replacementsByFileId.put(input.fileId(), List.of()));

        replacementsByFileId.put(inputs.getLast().fileId(), outputs);
        inputsByFileId.put(inputs.getLast().fileId(), inputs);
        long rowCount = Manifest.countRows(inputs) - Manifest.countRows(outputs);
        removedRowCount += rowCount;
        if (rowCount > 0) {
            inputs.forEach(input -> deletedLineages.add(input.lineage()));
            if (inputs.size() == 1) {
                outputs.forEach(output ->
                        originsByFileId.put(output.fileId(), inputs.getFirst().fileId()));
            }
        } else {
            rewrites.add(new Rewrite(inputs, outputs));
        }
    }

    /** Returns the calls of {@link #replaceFiles} that have removed no row. */
    public List<Rewrite> listRewrites() {
        return rewrites;
    }

    /** Returns the input of each output of a {@link #replaceFiles} that has removed rows from one file. */
    public Map<Long, Long> getFileOrigins() {
        return originsByFileId;
    }

    /** Makes this revision the result of {@link ManifestIndex#moveFiles}. It must have no other change. */
    public void moveFiles(Function<AssignedFile, List<String>> selectWorkers, List<List<String>> workerIdsByBucket) {
        movedManifest = base.moveFiles(selectWorkers, workerIdsByBucket).orElse(null);
    }

    public void setProperties(TableProperties newProperties) {
        properties = newProperties;
    }

    /** {@link #createManifest} adds the deletions of this revision to {@code newHistory}. */
    public void setLoadHistory(LoadHistory newHistory) {
        loadHistory = newHistory;
    }

    /** Adds the columns of {@code files}, and its entries at the end of the table. Call it at most once. */
    public void appendFiles(Manifest files) {
        sources.add(files);
    }

    /**
     * Replaces each list of new entries by the same files, with the workers that {@code assignWorkers} gives them. Its first argument
     * is the files that they replace. Appended files may have the new versions of any removed rows.
     */
    public void reassignNewFiles(BinaryOperator<List<Manifest.Entry>> assignWorkers) {
        replacementsByFileId.replaceAll(
                (fileId, outputs) -> assignWorkers.apply(inputsByFileId.getOrDefault(fileId, List.of()), outputs));
        List<Manifest.Entry> replaced =
                inputsByFileId.values().stream().flatMap(List::stream).toList();
        sources.subList(1, sources.size())
                .replaceAll(files -> files.withEntries(assignWorkers.apply(replaced, files.entries())));
    }

    public TableSchema getBaseSchema() {
        return base.getManifest().schema();
    }

    public long getRemovedRowCount() {
        return removedRowCount;
    }

    /** Returns whether the revision is the result of {@link #moveFiles}. */
    public boolean isMove() {
        return movedManifest != null;
    }

    /** Returns whether the table keeps its properties and all its files. */
    public boolean isAppend() {
        return replacementsByFileId.isEmpty()
                && properties.equals(base.getManifest().properties());
    }

    public boolean isEmpty() {
        return isAppend()
                && sources.size() == 1
                && !isMove()
                && loadHistory.equals(base.getManifest().loadHistory());
    }

    /** Throws DATA_CORRUPT if the schema of the appended files conflicts with the table's. */
    public Manifest createManifest() {
        if (movedManifest != null) {
            return movedManifest;
        }
        Manifest previous = base.getManifest();
        MergedSchema merged = new MergedSchema(sources, List.of(" (stored)", " (appended)"));
        List<Manifest.Entry> appended = new MergeNeighbors(
                        base, LeadingKey.of(previous.properties(), merged.getColumns()))
                .classifyFiles(sources.stream()
                        .skip(1)
                        .flatMap(files -> files.entries().stream())
                        .map(merged::renameColumns)
                        .toList());
        List<ManifestPart> parts = createParts(appended, merged.getColumns());
        long rowCount = previous.schema().rowCount() - removedRowCount + Manifest.countRows(appended);
        Manifest revised = new Manifest(
                merged.createSchema(ContentHash.compute(UUID.randomUUID().toString()), parts, rowCount),
                previous.replicaCount(),
                properties
                        .withDeclaredTypes(listDeclaredNames(merged.getColumns(), parts))
                        .withTransientTypes(listTransientNames(merged.getColumns())),
                previous.isModified() || removedRowCount > 0 || sources.size() > 1,
                parts,
                DurationUnits.mergeUnits(Lists.transform(sources, Manifest::durationUnits)),
                deletedLineages.isEmpty() ? loadHistory : loadHistory.recordDeletion(deletedLineages));
        // While a hash key had another type, its rows got other buckets, so those files are not of the resulting
        // layout.
        boolean restoresHashedTypes = revised.findHashDistribution() != null
                && previous.findHashDistribution() == null
                && properties.layoutId() == previous.properties().layoutId();
        return restoresHashedTypes
                ? revised.withProperties(revised.properties().withLayoutId(properties.layoutId() + 1))
                : revised;
    }

    /** Besides the appended files' declared types, text that loses its last value stays text, unlike a column that never had one. */
    private List<String> listDeclaredNames(List<Column> columns, List<ManifestPart> parts) {
        return columns.stream()
                .filter(column -> !properties.isTypePermanent(column.name()))
                .filter(column -> sources.stream()
                                .skip(1)
                                .anyMatch(files -> files.properties().isTypePermanent(column.name()))
                        || (removedRowCount > 0
                                && column.type().equals(Type.VARCHAR)
                                && !ManifestPart.computeUnion(parts, column).mayHaveValues()
                                && ManifestPart.computeUnion(base.getManifest().parts(), column)
                                        .mayHaveValues()))
                .map(Column::name)
                .toList();
    }

    private List<String> listTransientNames(List<Column> columns) {
        return columns.stream()
                .filter(column -> column.type().equals(Type.REAL))
                .map(Column::name)
                .filter(name -> sources.stream()
                        .skip(1)
                        .anyMatch(files -> files.properties().isTypeDeclared(name)))
                .toList();
    }

    private List<ManifestPart> createParts(List<Manifest.Entry> appended, List<Column> columns) {
        List<ManifestPart> parts = new ArrayList<>();
        List<Manifest.Entry> pending = new ArrayList<>();
        for (PartIndex part : base.getParts()) {
            if (part.containsAnyFile(replacementsByFileId.keySet())) {
                part.getPart()
                        .entries()
                        .forEach(entry ->
                                pending.addAll(replacementsByFileId.getOrDefault(entry.fileId(), List.of(entry))));
            } else {
                flushEntries(pending, columns, parts);
                parts.add(part.getPart());
            }
        }
        if (pending.isEmpty()) {
            appendEntries(appended, columns, parts);
        } else {
            pending.addAll(appended);
            flushEntries(pending, columns, parts);
        }
        return List.copyOf(parts);
    }

    /** Merges only with the last parts of similar size, so that a file is encoded and decoded a logarithmic number of times. */
    private static void appendEntries(List<Manifest.Entry> appended, List<Column> columns, List<ManifestPart> parts) {
        List<Manifest.Entry> entries = new ArrayList<>(appended);
        while (!entries.isEmpty() && !parts.isEmpty() && parts.getLast().mergesWithAppend(entries)) {
            entries.addAll(0, parts.removeLast().entries());
        }
        parts.addAll(ManifestPart.partitionEntries(entries, columns));
    }

    /** Moves {@code pending} to the end of {@code parts}, and into the last part if it fits, so that parts stay large. */
    private static void flushEntries(List<Manifest.Entry> pending, List<Column> columns, List<ManifestPart> parts) {
        if (!pending.isEmpty() && !parts.isEmpty() && parts.getLast().hasCapacityFor(pending)) {
            pending.addAll(0, parts.removeLast().entries());
        }
        parts.addAll(ManifestPart.partitionEntries(pending, columns));
        pending.clear();
    }
}
