package dev.zaffre.exchange;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The input that the rows of a stream account for.
 *
 * @param splitsByFragment the splits that each SOURCE fragment has read or pruned
 * @param limitedFragmentIds the fragments in which a task needed no more input, as after a satisfied limit
 */
public record SplitCoverage(Map<Integer, SplitSet> splitsByFragment, Set<Integer> limitedFragmentIds) {
    public static final SplitCoverage NONE = new SplitCoverage(Map.of(), Set.of());

    public static SplitCoverage ofScan(int fragmentId, SplitSet splits) {
        return new SplitCoverage(Map.of(fragmentId, splits), Set.of());
    }

    public static SplitCoverage ofLimit(int fragmentId) {
        return new SplitCoverage(Map.of(), Set.of(fragmentId));
    }

    public SplitCoverage add(SplitCoverage other) {
        Map<Integer, SplitSet> splits = new HashMap<>(splitsByFragment);
        other.splitsByFragment.forEach(
                (fragmentId, otherSplits) -> splits.merge(fragmentId, otherSplits, SplitSet::add));
        Set<Integer> limitedIds = new HashSet<>(limitedFragmentIds);
        limitedIds.addAll(other.limitedFragmentIds);
        return new SplitCoverage(splits, limitedIds);
    }
}
