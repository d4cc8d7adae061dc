package dev.zaffre.plan;

import dev.zaffre.common.UserText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A plan as users see it, with the statistics that its steps have: the text of EXPLAIN, and the JSON of the API. */
public record PlanOutline(List<ImageOutline> images, List<FragmentOutline> fragments) {
    /** The key of a query's own plan, among the ids of the images whose plans are nested in it. */
    public static final int MAIN_PLAN = -1;

    private static final String INDENT = "  ";
    private static final int MAX_KEPT_DESCRIPTION_LENGTH = 2000;

    /** {@code plan} is absent for the shared image of a table. */
    public record ImageOutline(
            int id, String description, @Nullable PlanOutline plan) {}

    /** {@code steps} are in execution order, and end with the output. */
    public record FragmentOutline(
            int id,
            Fragment.Placement placement,
            long estimatedInputRowCount,
            List<Integer> inputFragmentIds,
            List<StepOutline> steps) {}

    public record StepOutline(String description, @Nullable StepStatistics statistics) {}

    /** {@code statisticsByPlan} is by image id, or {@link #MAIN_PLAN}. */
    public static PlanOutline create(QueryPlan plan, Map<Integer, PlanStatistics> statisticsByPlan) {
        return create(plan, MAIN_PLAN, statisticsByPlan);
    }

    /** Returns a copy whose size does not depend on the literals of the plan. */
    public PlanOutline truncateDescriptions() {
        return new PlanOutline(
                images.stream()
                        .map(image -> new ImageOutline(
                                image.id,
                                image.description,
                                image.plan == null ? null : image.plan.truncateDescriptions()))
                        .toList(),
                fragments.stream().map(PlanOutline::truncateSteps).toList());
    }

    public String formatText() {
        StringBuilder text = new StringBuilder();
        appendText(text, "");
        return text.toString();
    }

    private static FragmentOutline truncateSteps(FragmentOutline fragment) {
        List<StepOutline> steps = fragment.steps.stream()
                .map(step -> new StepOutline(
                        UserText.truncateText(step.description, MAX_KEPT_DESCRIPTION_LENGTH), step.statistics))
                .toList();
        return new FragmentOutline(
                fragment.id, fragment.placement, fragment.estimatedInputRowCount, fragment.inputFragmentIds, steps);
    }

    private static PlanOutline create(QueryPlan plan, int planId, Map<Integer, PlanStatistics> statisticsByPlan) {
        List<ImageOutline> images = plan.images().stream()
                .map(image -> new ImageOutline(
                        image.id(),
                        PlanPrinter.describe(image),
                        image instanceof ImageSpec.QueryImage subquery
                                ? create(subquery.plan(), image.id(), statisticsByPlan)
                                : null))
                .toList();
        PlanStatistics statistics = statisticsByPlan.getOrDefault(planId, PlanStatistics.EMPTY);
        String result = (planId == MAIN_PLAN ? "Result " : "BuildImage ") + PlanPrinter.formatColumns(plan.columns());
        return new PlanOutline(
                images,
                plan.fragments().stream()
                        .map(fragment -> createFragment(fragment, result, statistics.getSteps(fragment.id())))
                        .toList());
    }

    private static FragmentOutline createFragment(
            Fragment fragment, String result, Map<Integer, StepStatistics> statistics) {
        List<StepOutline> steps = new ArrayList<>();
        for (PlanNode step : fragment.listSteps()) {
            steps.add(new StepOutline(PlanPrinter.describe(step), statistics.get(steps.size())));
        }
        String output =
                fragment.placement() == Fragment.Placement.ROOT ? result : PlanPrinter.describe(fragment.output());
        steps.add(new StepOutline(output, statistics.get(steps.size())));
        if (statistics.containsKey(PlanStatistics.INNER_NODES)) {
            steps.add(new StepOutline("InnerNodes", statistics.get(PlanStatistics.INNER_NODES)));
        }
        return new FragmentOutline(
                fragment.id(),
                fragment.placement(),
                fragment.estimatedInputRowCount(),
                fragment.getSource() instanceof PlanNode.RemoteSource source ? source.fragmentIds() : List.of(),
                steps);
    }

    private void appendText(StringBuilder text, String indent) {
        for (ImageOutline image : images) {
            text.append(indent + "Image " + image.id() + " " + image.description() + "\n");
            if (image.plan() != null) {
                image.plan().appendText(text, indent + INDENT);
            }
        }
        for (FragmentOutline fragment : fragments) {
            text.append(indent + "Fragment " + fragment.id() + " " + fragment.placement() + " estimated_input_rows="
                    + fragment.estimatedInputRowCount() + "\n");
            for (StepOutline step : fragment.steps()) {
                text.append(indent + INDENT + step.description() + "\n");
                if (step.statistics() != null) {
                    text.append(indent + INDENT.repeat(3) + step.statistics().formatText() + "\n");
                }
            }
        }
    }
}
