package dev.zaffre.table.metadata;

import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScanScopes;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.TableSchema.TableColumn;
import dev.zaffre.table.metadata.SplitSelection.PartSplits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.UUID;

/** Restricts the scans of a table version to some of its files; see {@link ScanScopes}. Immutable. */
public final class TableScope {
    private final IdentityHashMap<PartFiles, BitSet> splitIndexesByPart = new IdentityHashMap<>();
    private final long rowCount;

    /** {@code files} are disjoint. */
    public TableScope(Collection<PartSubset> files) {
        rowCount = PartSubset.countRows(files);
        for (PartSubset subset : files) {
            PartIndex part = subset.part();
            BitSet splitIndexes =
                    splitIndexesByPart.computeIfAbsent(part.getPart().files(), _ -> new BitSet());
            BitRanges.forEachRange(
                    subset.fileIndexes(),
                    (start, end) -> splitIndexes.set(part.getFirstSplitIndex(start), part.getFirstSplitIndex(end)));
        }
    }

    /** Returns {@code table} with a version of its own, the rows of the scope, and only the parts that have one of its files. */
    public Manifest createManifest(Manifest table) {
        return createManifest(
                table,
                table.parts().stream()
                        .filter(part -> splitIndexesByPart.containsKey(part.files()))
                        .toList(),
                rowCount);
    }

    public static Manifest createManifest(Manifest table, List<ManifestPart> parts, long rowCount) {
        TableSchema schema = table.schema();
        List<TableColumn> columns = schema.columns().stream()
                .map(column -> new TableColumn(
                        column.name(),
                        column.type(),
                        Math.min(column.distinctCount(), rowCount),
                        column.averageSize(),
                        column.minimum(),
                        column.maximum()))
                .toList();
        String version =
                ScanScopes.formatVersion(schema.version(), UUID.randomUUID().toString());
        return new Manifest(
                new TableSchema(schema.name(), version, columns, rowCount, null, schema.failure()),
                table.replicaCount(),
                table.properties(),
                table.isModified(),
                parts,
                table.durationUnits(),
                table.loadHistory());
    }

    /** Returns those of the {@code candidates} of a {@link PlanNode.Scan} that belong to the scope. */
    public SplitSelection restrictSplits(SplitSelection candidates) {
        List<PartSplits> parts = new ArrayList<>();
        long selectedRowCount = 0;
        for (PartSplits part : candidates.getParts()) {
            PartFiles files = part.part().getPart().files();
            BitSet indexes = (BitSet) part.splitIndexes().clone();
            indexes.and(splitIndexesByPart.getOrDefault(files, new BitSet()));
            if (!indexes.isEmpty()) {
                parts.add(new PartSplits(part.part(), part.firstSplitId(), indexes));
                selectedRowCount += indexes.stream()
                        .mapToLong(index -> files.splitRowCounts()[index])
                        .sum();
            }
        }
        return new SplitSelection(
                parts, Math.min(selectedRowCount, candidates.getEstimatedRowCount()), SplitSelection.Scope.FILES);
    }
}
