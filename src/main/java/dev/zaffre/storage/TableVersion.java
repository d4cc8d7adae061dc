package dev.zaffre.storage;

import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.manifest.Manifest;
import dev.zaffre.storage.manifest.SplitPruner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A manifest, indexed for the queries of a coordinator. Immutable. */
final class TableVersion {
    private final Manifest manifest;
    private final SplitPruner pruner;
    private final List<Split> splits = new ArrayList<>();

    TableVersion(Manifest manifest) {
        this.manifest = manifest;
        pruner = new SplitPruner(manifest);
        long firstRow = 0;
        for (Manifest.Entry entry : manifest.entries()) {

            for (int index = 0; index < entry.splitRowCounts().size(); index++) {
                int rowCount = entry.splitRowCounts().get(index);
                splits.add(new Split(splits.size(), entry.file().id(), index, rowCount, firstRow));
                firstRow += rowCount;
            }
        }
    }

    Manifest getManifest() {
        return manifest;
    }

    List<Split> listSplits(PlanNode.Scan scan) {
        BitSet ids = pruner.findCandidates(scan);
        List<Split> candidates = new ArrayList<>(ids.cardinality());
        for (int id = ids.nextSetBit(0); id >= 0; id = ids.nextSetBit(id + 1)) {
            candidates.add(splits.get(id));
        }
        return candidates;
    }
}
