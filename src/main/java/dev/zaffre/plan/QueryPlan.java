package dev.zaffre.plan;

import dev.zaffre.columnar.Column;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A distributed plan.
 *
 * @param images the images that {@code fragments} probe; they are built before any fragment starts
 * @param fragments a tree in which a fragment's id is its index, producers come first and the last one is ROOT
 * @param ordered whether the order of the result rows matters
 * @param analyzedPlan for EXPLAIN ANALYZE, the plan to run and measure; the result is its outline, with statistics
 */
public record QueryPlan(
        List<Column> columns,
        List<ImageSpec> images,
        List<Fragment> fragments,
        boolean ordered,
        long estimatedRowCount,
        long estimatedRowSize,
        @Nullable QueryPlan analyzedPlan) {

    public QueryPlan(
            List<Column> columns,
            List<ImageSpec> images,
            List<Fragment> fragments,
            boolean ordered,
            long estimatedRowCount,
            long estimatedRowSize) {
        this(columns, images, fragments, ordered, estimatedRowCount, estimatedRowSize, null);
    }

    /** Returns whether the plan has more than the fragment that runs on the coordinator. */
    public boolean requiresWorkers() {
        return fragments.size() > 1;
    }

    /** Returns whether the plan is a unit of a write, which names the files that each of its workers reads. */
    public boolean readsAssignedFiles() {
        return fragments.stream()
                .map(Fragment::getSource)
                .anyMatch(source -> source instanceof PlanNode.ExternalScan || source instanceof PlanNode.FileScan);
    }

    /** Returns the names of the stored tables that the plan and its images read. */
    public Set<String> collectTableNames() {
        Set<String> names = new HashSet<>();
        for (Fragment fragment : fragments) {
            if (fragment.getSource() instanceof PlanNode.Scan scan) {
                names.add(scan.tableName());
            }
        }
        for (ImageSpec image : images) {
            switch (image) {
                case ImageSpec.TableImage table -> names.add(table.tableName());
                case ImageSpec.QueryImage query -> names.addAll(query.plan().collectTableNames());
            }
        }
        return names;
    }

    /** Returns the ids of the images that the fragments of this plan and of its subqueries read. */
    public Set<Integer> collectReadImageIds() {
        Set<Integer> ids = new HashSet<>();
        for (Fragment fragment : fragments) {
            for (PlanNode step : fragment.listSteps()) {
                if (step instanceof PlanNode.BroadcastJoin join) {
                    ids.add(join.imageId());
                } else if (step instanceof PlanNode.ImageRows rows) {
                    ids.add(rows.imageId());
                }
            }
        }
        for (ImageSpec image : images) {
            if (image instanceof ImageSpec.QueryImage query) {
                ids.addAll(query.plan().collectReadImageIds());
            }
        }
        return ids;
    }

    /** Returns the plan that the workers run. */
    public QueryPlan getExecutedPlan() {
        return analyzedPlan == null ? this : analyzedPlan;
    }

    public QueryPlan withParts(List<ImageSpec> newImages, List<Fragment> newFragments) {
        return new QueryPlan(
                columns, newImages, newFragments, ordered, estimatedRowCount, estimatedRowSize, analyzedPlan);
    }

    /** Returns this plan with the steps of the executed root on one worker, whose rows the coordinator only forwards. */
    public QueryPlan moveRootToWorker() {
        if (analyzedPlan != null) {
            return new QueryPlan(
                    columns,
                    images,
                    fragments,
                    ordered,
                    estimatedRowCount,
                    estimatedRowSize,
                    analyzedPlan.moveRootToWorker());
        }
        Fragment root = getRoot();
        PlanNode source =
                new PlanNode.RemoteSource(List.of(root.id()), root.root().getOutputTypes());
        List<Fragment> newFragments = new ArrayList<>(fragments.subList(0, root.id()));
        newFragments.add(new Fragment(
                root.id(), root.root(), Fragment.Placement.SINGLE, root.output(), root.estimatedInputRowCount(), null));
        newFragments.add(
                new Fragment(root.id() + 1, source, Fragment.Placement.ROOT, root.output(), estimatedRowCount, null));
        return withParts(images, List.copyOf(newFragments));
    }

    public Fragment getRoot() {
        return fragments.getLast();
    }
}
