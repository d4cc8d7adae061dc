package dev.zaffre.coordinator.execution;

import com.google.common.math.LongMath;
import dev.zaffre.columnar.Batch;
import dev.zaffre.exchange.FrameTag;
import dev.zaffre.exchange.ResultSources;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.ImageSpec;
import dev.zaffre.plan.JoinType;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.QueryPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides a result into the sequences of a {@link RowLedger}. A root that only gathers rows, up to a limit, has a sequence
 * for each split of a fragment that keeps split order, and one for each other fragment. Any other result is one sequence.
 */
final class ResultSequences {
    /**
     * The sequences that the limit of the fragment {@code fragmentId} applies to. Any rows satisfy it, so it applies to the rows
     * of all attempts together: those from {@code startOffset} to before {@code endOffset} belong to the result.
     */
    record Group(int fragmentId, long startOffset, long endOffset) {
        static final Group UNLIMITED = new Group(-1, 0, Long.MAX_VALUE);
    }

    private final QueryPlan plan;
    private final boolean hasOnlyTableImages;
    private final BitSet splitOrderFragmentIds = new BitSet();

    /** The fragments that the root gathers; empty if the result is one sequence. */
    private final List<Fragment> inputs;

    private final Map<Integer, Group> limitedGroupsByInputId = new HashMap<>();

    ResultSequences(QueryPlan plan) {
        this.plan = plan;
        hasOnlyTableImages = plan.images().stream().allMatch(ImageSpec.TableImage.class::isInstance);
        inputs = plan.ordered() || plan.fragments().size() > ResultSources.MAX_FRAGMENT_COUNT
                ? List.of()
                : listGatheredFragments(plan.getRoot());
        for (Fragment input : inputs) {
            Fragment limiter = findLimit(plan.getRoot()) == null && limitsSplits(input) ? input : plan.getRoot();
            PlanNode.Limit limit = findLimit(limiter);
            if (limit != null) {
                limitedGroupsByInputId.put(
                        input.id(),
                        new Group(limiter.id(), limit.offset(), LongMath.saturatedAdd(limit.offset(), limit.limit())));
            }
            splitOrderFragmentIds.set(input.id(), limiter.id() == input.id() || keepsSplitOrder(input, limit != null));
        }
    }

    int getSequence(int sourceId) {
        if (inputs.isEmpty()) {
            return 0;
        }
        return isSplit(sourceId)
                ? sourceId
                : ResultSources.createSourceId(ResultSources.getFragmentId(sourceId), Batch.NO_SOURCE);
    }

    Group getGroup(int sequence) {
        return limitedGroupsByInputId.getOrDefault(ResultSources.getFragmentId(sequence), Group.UNLIMITED);
    }

    /**
     * Returns whether no later attempt has to produce the split that {@code tag} ends. A limit may have cut it short, and a
     * subquery may give other rows when it runs again, so that every spooled row has to be checked.
     */
    boolean completesSplit(FrameTag tag) {
        return tag.endsSource()
                && hasOnlyTableImages
                && isSplit(tag.sourceId())
                && getGroup(tag.sourceId()).equals(Group.UNLIMITED);
    }

    /** Returns whether every attempt produces each sequence in the same order. */
    boolean hasRepeatableOrder() {
        return hasOnlyTableImages && !inputs.isEmpty() && splitOrderFragmentIds.cardinality() == inputs.size();
    }

    /** Returns whether every attempt also produces the same values, which a lookup store does not promise. */
    boolean hasRepeatableRows() {
        return hasRepeatableOrder()
                && plan.fragments().stream()
                        .flatMap(fragment -> fragment.listSteps().stream())
                        .noneMatch(PlanNode.LookupJoin.class::isInstance);
    }

    /** Returns whether a client may read a part of the result that another attempt does not repeat. */
    boolean mayFailToResume() {
        return !hasRepeatableRows()
                && (plan.estimatedRowCount() > 1
                        || mayDeliverSeveralRows(plan.getRoot().root()));
    }

    /** Ignores estimates, which are no upper bounds. */
    private boolean mayDeliverSeveralRows(PlanNode step) {
        return switch (step) {
            case PlanNode.BuildImage _ -> false;
            case PlanNode.Values values -> values.rows().size() > 1;
            case PlanNode.Aggregate aggregate -> !aggregate.keys().isEmpty();
            case PlanNode.Project project -> mayDeliverSeveralRows(project.input());
            case PlanNode.Sort sort -> sort.limit() > 1 && mayDeliverSeveralRows(sort.input());
            case PlanNode.Limit limit -> limit.limit() > 1 && mayDeliverSeveralRows(limit.input());
            case PlanNode.RemoteSource source
            when source.fragmentIds().size() == 1 ->
                mayDeliverSeveralRows(
                        plan.fragments().get(source.fragmentIds().getFirst()).root());
            default -> true;
        };
    }

    /** Returns {@code attemptPlan} with limits that also emit the rows before the start offset of their {@link Group}. */
    QueryPlan removeOffset(QueryPlan attemptPlan) {
        List<Fragment> fragments = new ArrayList<>(attemptPlan.fragments());
        for (Group group : limitedGroupsByInputId.values()) {
            Fragment limiter = fragments.get(group.fragmentId());
            if (limiter.root() instanceof PlanNode.Limit limit) {
                fragments.set(limiter.id(), limiter.withRoot(new PlanNode.Limit(limit.input(), 0, group.endOffset())));
            }
        }
        return attemptPlan.withParts(attemptPlan.images(), fragments);
    }

    private boolean isSplit(int sourceId) {
        return splitOrderFragmentIds.get(ResultSources.getFragmentId(sourceId))
                && ResultSources.getSplitId(sourceId) != Batch.NO_SOURCE;
    }

    /** Returns the limit that only projections follow. They must not see the rows before an offset, on which they may fail. */
    private static PlanNode.@Nullable Limit findLimit(Fragment fragment) {
        PlanNode step = fragment.root();
        while (step instanceof PlanNode.Project project && project.filter() == null) {
            step = project.input();
        }
        return step instanceof PlanNode.Limit limit
                        && (limit.offset() == 0 || fragment.root() instanceof PlanNode.Limit)
                ? limit
                : null;
    }

    /** Returns the producers of {@code consumer} if it only gathers their rows, up to a limit, and otherwise none. */
    private List<Fragment> listGatheredFragments(Fragment consumer) {
        PlanNode.Limit limit = findLimit(consumer);
        if (!((limit == null ? consumer.root() : limit.input()) instanceof PlanNode.RemoteSource source)) {
            return List.of();
        }
        List<Fragment> fragments =
                source.fragmentIds().stream().map(plan.fragments()::get).toList();
        return fragments.stream().allMatch(fragment -> fragment.output() instanceof Output.Gather)
                ? fragments
                : List.of();
    }

    /** Returns whether {@code fragment} only limits the splits of one scan. Those of several scans would have the same ids. */
    private boolean limitsSplits(Fragment fragment) {
        List<Fragment> producers = listGatheredFragments(fragment);
        return findLimit(fragment) != null
                && producers.size() == 1
                && keepsSplitOrder(producers.getFirst(), /* isLimited= */ true);
    }

    /** Returns whether each row of {@code fragment} comes from one split, in an order that depends on that split alone. */
    private static boolean keepsSplitOrder(Fragment fragment, boolean isLimited) {
        return fragment.listSteps().stream().allMatch(step -> switch (step) {
            case PlanNode.Scan _, PlanNode.Project _, PlanNode.LookupJoin _ -> true;
            case PlanNode.BroadcastJoin join -> join.joinType() != JoinType.MATCHED_ROWS;
            case PlanNode.Limit _ -> isLimited;
            default -> false;
        });
    }
}
