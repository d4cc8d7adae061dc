package dev.zaffre.worker;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.zaffre.dispatch.layout.FileCopies;
import dev.zaffre.dispatch.layout.ScanSpec;
import dev.zaffre.dispatch.layout.SplitAssignment;
import dev.zaffre.dispatch.layout.TaskGroup.AssignedSplits;
import dev.zaffre.exchange.SplitSet;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.Split;
import dev.zaffre.storage.SplitIndex;
import dev.zaffre.storage.WorkerStorage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The splits of one table version that this worker holds. Thread-safe. */
final class HeldSplits {
    /** Interactive attempts, batch attempts and backups have different assignments at the same time. */
    private static final int MAX_CACHED_ASSIGNMENT_COUNT = 16;

    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    private record OwnSplits(int[] sortedIds, SplitSet set) {
        OwnSplits(int[] sortedIds) {
            this(sortedIds, SplitSet.of(IntStream.of(sortedIds)));
        }
    }

    private final List<FileCopies> files;
    private final SplitIndex index;
    private final int ownIndex;
    private final LoadingCache<SplitAssignment, OwnSplits> splitsByAssignment = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED_ASSIGNMENT_COUNT)
            .build(CacheLoader.from(this::findOwnSplits));

    /** {@code files} are in table order. */
    HeldSplits(List<FileCopies> files, int ownIndex, WorkerStorage storage) {
        this.files = files;
        this.ownIndex = ownIndex;
        index = storage.indexSplits(
                files.stream().flatMap(file -> file.listSplits().stream()).toList());
    }

    AssignedSplits selectSplits(PlanNode.Scan scan, ScanSpec spec, SplitAssignment assignment) {
        OwnSplits own = splitsByAssignment.getUnchecked(assignment);
        OwnSplits selected = spec.splitIds() == null
                ? own
                : new OwnSplits(IntStream.of(own.sortedIds())
                        .filter(BitSet.valueOf(spec.splitIds())::get)
                        .toArray());
        List<Split> scanned = new ArrayList<>(index.listCandidates(scan));
        scanned.removeIf(split -> Arrays.binarySearch(selected.sortedIds(), split.id()) < 0);
        return new AssignedSplits(scanned, selected.set());
    }

    private OwnSplits findOwnSplits(SplitAssignment assignment) {
        return new OwnSplits(files.stream()
                .flatMap(file -> file.listSplits().stream()
                        .filter(split -> assignment.chooseReader(file.holders(), split) == ownIndex))
                .mapToInt(Split::id)
                .toArray());
    }
}
