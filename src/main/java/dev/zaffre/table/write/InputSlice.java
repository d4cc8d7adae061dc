package dev.zaffre.table.write;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.ExternalSlice;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.table.catalog.ReplicaLocations;
import dev.zaffre.table.metadata.Lineage;
import dev.zaffre.table.metadata.Manifest;
import java.util.List;

/** Consecutive splits of one immutable file, which every attempt of a unit reads identically. */
public sealed interface InputSlice {
    String name();

    List<Integer> splitRowCounts();

    Lineage lineage();

    /** Returns the workers that should read the slice, the best one first; empty if all are equally good. */
    List<String> preferredWorkerIds();

    /** Throws if no worker will be able to read the slice again. */
    boolean isReadableBy(String workerId, ReplicaLocations locations);

    default long countRows() {
        return splitRowCounts().stream().mapToLong(Integer::longValue).sum();
    }

    /** A part of a source file. Any worker can read it by byte ranges. */
    record External(
            OpenSource source,
            ExternalSlice slice,
            String name,
            List<Integer> splitRowCounts,
            Lineage lineage,
            List<String> preferredWorkerIds)
            implements InputSlice {
        @Override
        public boolean isReadableBy(String workerId, ReplicaLocations locations) {
            source.requireHost();
            return true;
        }
    }

    /** A whole file on the workers. */
    record Stored(
            long fileId, String name, List<Integer> splitRowCounts, Lineage lineage, List<String> preferredWorkerIds)
            implements InputSlice {
        @Override
        public boolean isReadableBy(String workerId, ReplicaLocations locations) {
            return locations.getHolders(fileId).contains(workerId);
        }
    }

    static List<InputSlice> ofEntries(List<Manifest.Entry> entries) {
        return entries.stream()
                .<InputSlice>map(entry -> new Stored(
                        entry.fileId(), entry.name(), entry.splitRowCounts(), entry.lineage(), entry.workerIds()))
                .toList();
    }

    /** Returns {@code files}, which were written from {@code slices}, with the lineage of all of those. */
    static List<Manifest.Entry> inheritLineage(List<InputSlice> slices, List<Manifest.Entry> files) {
        Lineage lineage = Lineage.union(Lists.transform(slices, InputSlice::lineage));
        return files.stream().map(file -> file.withLineage(lineage)).toList();
    }

    static long sumRowCounts(List<InputSlice> slices) {
        return slices.stream().mapToLong(InputSlice::countRows).sum();
    }

    /** Returns the step that reads {@code slices}, which are all of one kind. */
    static PlanNode createScan(List<InputSlice> slices, List<Column> columns) {
        return switch (slices.getFirst()) {
            case External _ ->
                new PlanNode.ExternalScan(
                        slices.stream().map(slice -> ((External) slice).slice()).toList(), columns);
            case Stored _ ->
                new PlanNode.FileScan(
                        slices.stream().map(slice -> ((Stored) slice).fileId()).toList(), columns);
        };
    }
}
