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
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides a result into the sequences of a {@link RowLedger}. A root that only gathers rows, up to a limit, has a sequence
 * for each split of a fragment that keeps split order, and one for each other fragment. Any other result is one sequence.
 */
final class ResultSequences {
    private final QueryPlan plan;
    private final boolean hasOnlyTableImages;
    private final BitSet splitOrderFragmentIds = new BitSet();

    /** The fragments that the root gathers; empty if the result is one sequence. */
    private final List<Fragment> inputs;

    /** The root's limit on {@link #inputs}. Any rows satisfy it, so it applies to the rows of all attempts together. */
    private final PlanNode.@Nullable Limit limit;

    ResultSequences(QueryPlan plan) {
        this.plan = plan;
        hasOnlyTableImages = plan.images().stream().allMatch(ImageSpec.TableImage.class::isInstance);
        inputs = listGatheredFragments(plan);
        limit = !inputs.isEmpty() && plan.getRoot().root() instanceof PlanNode.Limit root ? root : null;
        inputs.stream().filter(this::keepsSplitOrder).forEach(fragment -> splitOrderFragmentIds.set(fragment.id()));
    }

    int getSequence(int sourceId) {
        if (inputs.isEmpty()) {
            return 0;
        }
        return isSplit(sourceId) ? sourceId : ResultSources.getFragmentId(sourceId);
    }

    /**
     * Returns whether no later attempt has to produce the split that {@code tag} ends. A limit may have cut it short, and a
     * subquery may give other rows when it runs again, so that every spooled row has to be checked.
     */
    boolean completesSplit(FrameTag tag) {
        return tag.endsSource() && !inputs.isEmpty() && limit == null && hasOnlyTableImages && isSplit(tag.sourceId());
    }

    /** Returns whether the rows of one sequence stay valid whatever a later attempt produces for the others. */
    boolean areIndependent() {
        return hasOnlyTableImages;
    }

    /** Returns whether every attempt produces each sequence in the same order. */
    boolean hasRepeatableOrder() {
        return hasOnlyTableImages && !inputs.isEmpty() && splitOrderFragmentIds.cardinality() == inputs.size();
    }

    /** Returns whether every attempt also produces the same values, which a lookup store does not promise. */
    boolean hasRepeatableRows() {
        return hasRepeatableOrder()
                && inputs.stream()
                        .flatMap(input -> input.listSteps().stream())
                        .noneMatch(PlanNode.LookupJoin.class::isInstance);
    }

    /** Returns how many rows of the sequences precede the result. */
    long getStartOffset() {
        return limit == null ? 0 : limit.offset();
    }

    /** Returns after how many rows of the sequences the result ends. */
    long getEndOffset() {
        return limit == null ? Long.MAX_VALUE : LongMath.saturatedAdd(limit.offset(), limit.limit());
    }

    /** Returns {@code attemptPlan} with a root that also emits the rows before {@link #getStartOffset}. */
    QueryPlan removeOffset(QueryPlan attemptPlan) {
        if (limit == null) {
            return attemptPlan;
        }
        List<Fragment> fragments = new ArrayList<>(attemptPlan.fragments());
        Fragment root = fragments.removeLast();
        PlanNode step = new PlanNode.Limit(limit.input(), 0, getEndOffset());
        fragments.add(
                new Fragment(root.id(), step, root.placement(), root.output(), root.estimatedInputRowCount(), null));
        return new QueryPlan(
                plan.columns(), plan.images(), fragments, false, plan.estimatedRowCount(), plan.estimatedRowSize());
    }

    private boolean isSplit(int sourceId) {
        return splitOrderFragmentIds.get(ResultSources.getFragmentId(sourceId))
                && ResultSources.getSplitId(sourceId) != Batch.NO_SOURCE;
    }

    private static List<Fragment> listGatheredFragments(QueryPlan plan) {
        PlanNode root = plan.getRoot().root();
        if (plan.ordered()
                || plan.fragments().size() > ResultSources.MAX_FRAGMENT_COUNT
                || !((root instanceof PlanNode.Limit step ? step.input() : root)
                        instanceof PlanNode.RemoteSource source)) {
            return List.of();
        }
        List<Fragment> fragments =
                source.fragmentIds().stream().map(plan.fragments()::get).toList();
        return fragments.stream().allMatch(fragment -> fragment.output() instanceof Output.Gather)
                ? fragments
                : List.of();
    }

    /** Returns whether each row of {@code fragment} comes from one split, in an order that depends on that split alone. */
    private boolean keepsSplitOrder(Fragment fragment) {
        return fragment.listSteps().stream().allMatch(step -> switch (step) {
            case PlanNode.Scan _, PlanNode.Project _, PlanNode.LookupJoin _ -> true;
            case PlanNode.BroadcastJoin join -> join.joinType() != JoinType.MATCHED_ROWS;
            case PlanNode.Limit _ -> limit != null;
            default -> false;
        });
    }
}
