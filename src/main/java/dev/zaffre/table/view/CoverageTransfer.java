package dev.zaffre.table.view;

import com.google.common.collect.Iterables;
import dev.zaffre.table.coverage.CoverageUnit;
import dev.zaffre.table.coverage.FileSet;
import dev.zaffre.table.metadata.Manifest;
import dev.zaffre.table.metadata.ManifestRevision.Rewrite;
import dev.zaffre.table.view.FactPartitions.FileKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** Lets units cover the outputs of the rewrites of their fact files, which have the same rows. */
final class CoverageTransfer {
    private CoverageTransfer() {}

    /** A unit of the tail has many partitions, so it must not become a part of the units of those partitions. */
    static boolean isTransferable(Rewrite rewrite, FactPartitions partitions) {
        return Iterables.all(rewrite.outputs(), file -> isTail(file, partitions))
                || !Iterables.any(rewrite.inputs(), file -> isTail(file, partitions));
    }

    /** Returns {@code units} after {@code rewrites}. A rewrite combines the units of its inputs, if each input has one. */
    static List<CoverageUnit> applyRewrites(List<CoverageUnit> units, List<Rewrite> rewrites) {
        List<CoverageUnit> result = new ArrayList<>(units);
        for (Rewrite rewrite : rewrites) {
            long[] inputIds = streamIds(rewrite.inputs()).toArray();
            Set<CoverageUnit> owners = new LinkedHashSet<>();
            int ownedCount = 0;
            for (CoverageUnit unit : result) {
                for (FileSet set : unit.factFiles()) {
                    int count =
                            (int) LongStream.of(inputIds).filter(set::contains).count();
                    if (count > 0) {
                        owners.add(unit);
                        ownedCount += count;
                    }
                }
            }
            if (ownedCount == inputIds.length) {
                result.removeAll(owners);
                result.add(replaceFiles(CoverageUnit.combineUnits(owners), inputIds, rewrite.outputs()));
            }
        }
        return result;
    }

    static LongStream streamIds(List<Manifest.Entry> files) {
        return files.stream().mapToLong(Manifest.Entry::fileId);
    }

    private static CoverageUnit replaceFiles(CoverageUnit unit, long[] inputIds, List<Manifest.Entry> outputs) {
        return new CoverageUnit(
                FileSet.replaceIds(
                        unit.factFiles(), inputIds, streamIds(outputs).toArray()),
                unit.stateFiles(),
                unit.status());
    }

    private static boolean isTail(Manifest.Entry file, FactPartitions partitions) {
        return partitions.getKind(file.distribution()) == FileKind.TAIL;
    }
}
