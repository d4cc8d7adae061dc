package dev.zaffre.coordinator.scheduling;

import dev.zaffre.coordinator.cluster.WorkerSession;
import dev.zaffre.coordinator.scheduling.TaskPlacer.FileLocations;
import dev.zaffre.coordinator.scheduling.TaskPlacer.Slot;
import dev.zaffre.dispatch.TaskGroup;
import dev.zaffre.dispatch.TaskGroup.Destination;
import dev.zaffre.dispatch.TaskGroup.Input;
import dev.zaffre.dispatch.TaskGroup.Route;
import dev.zaffre.exchange.InputOrder;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Fragment;
import dev.zaffre.plan.Output;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.storage.Split;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Places the fragments of one attempt, inserts the inner nodes of gather trees, and connects the streams. */
public final class TaskLayoutBuilder {
    private final LayoutRequest request;
    private final TaskPlacer placer;
    private final FileLocations locations;
    private final int fanIn;
    private final List<GroupDraft> drafts = new ArrayList<>();
    private int nextTaskId;

    public TaskLayoutBuilder(LayoutRequest request, TaskPlacer placer, FileLocations locations, int fanIn) {
        this.request = request;
        this.placer = placer;
        this.locations = locations;
        this.fanIn = fanIn;
    }

    public TaskLayout build() {
        GroupDraft root = addFragment(request.plan().getRoot()).getFirst();
        Map<WorkerSession, List<TaskGroup>> groupsByWorker = new LinkedHashMap<>();
        for (GroupDraft draft : drafts) {
            if (draft.worker != null) {
                groupsByWorker
                        .computeIfAbsent(draft.worker, _ -> new ArrayList<>())
                        .add(draft.toGroup());
            }
        }
        return new TaskLayout(groupsByWorker, root.toGroup());
    }

    /** Places a fragment and everything that feeds it, and returns its own groups. */
    private List<GroupDraft> addFragment(Fragment fragment) {
        List<GroupDraft> groups = placeFragment(fragment);
        if (fragment.getSource() instanceof PlanNode.RemoteSource source) {
            List<GroupDraft> producers = new ArrayList<>();
            for (int fragmentId : source.fragmentIds()) {
                Fragment producer = request.plan().fragments().get(fragmentId);
                producers.addAll(addGatherTree(producer, addFragment(producer)));
            }
            connect(request.plan().fragments().get(source.fragmentIds().getFirst()), producers, groups);
        }
        return groups;
    }

    private List<GroupDraft> placeFragment(Fragment fragment) {
        return switch (fragment.placement()) {
            case ROOT -> List.of(addDraft(null, fragment.root(), 1, List.of()));
            case SINGLE -> addDrafts(fragment, List.of(placer.placeSingle(fragment)));
            case PARTITIONED -> addDrafts(fragment, placer.placePartitions(fragment));
            case SOURCE ->
                addDrafts(
                        fragment,
                        placer.placeSplits(
                                request.splitsByFragment().getOrDefault(fragment.id(), List.of()), locations));
        };
    }

    /**
     * Adds levels of inner nodes until at most {@code fanIn} tasks are left, and returns the top level. Rows that an inner
     * node could only forward go straight to their consumer, because a tree would send them twice.
     */
    private List<GroupDraft> addGatherTree(Fragment fragment, List<GroupDraft> leaves) {
        PlanNode innerChain = switch (fragment.output()) {
            case Output.Gather gather -> gather.combiner();
            case Output.Merge _ ->
                new PlanNode.RemoteSource(List.of(), fragment.root().getOutputTypes());
            default -> null;
        };
        List<GroupDraft> level = leaves;
        while (innerChain != null && GroupDraft.countTasks(level) > fanIn) {
            List<GroupDraft> parents = new ArrayList<>();
            for (List<GroupDraft> children : groupChildren(level)) {
                // A random child's worker, so that the work of inner nodes is spread across queries.
                WorkerSession worker = children.get(ThreadLocalRandom.current().nextInt(children.size())).worker;
                GroupDraft parent = addDraft(worker, innerChain, 1, List.of());
                connect(fragment, children, List.of(parent));
                parents.add(parent);
            }
            level = parents;
        }
        return level;
    }

    /** Cuts a level into runs of at most {@code fanIn} tasks; a larger group is a run by itself. */
    private List<List<GroupDraft>> groupChildren(List<GroupDraft> level) {
        List<List<GroupDraft>> runs = new ArrayList<>();
        int runTaskCount = 0;
        for (GroupDraft child : level) {
            if (runs.isEmpty() || runTaskCount + child.taskCount > fanIn) {
                runs.add(new ArrayList<>());
                runTaskCount = 0;
            }
            runs.getLast().add(child);
            runTaskCount += child.taskCount;
        }
        return runs;
    }

    /** Connects every producer task to every consumer task, as the output of {@code fragment} prescribes. */
    private void connect(Fragment fragment, List<GroupDraft> producers, List<GroupDraft> consumers) {
        int streamCount = GroupDraft.countTasks(producers);
        Output output = fragment.output() instanceof Output.Gather ? new Output.Gather(null) : fragment.output();
        for (GroupDraft consumer : consumers) {
            consumer.input = switch (output) {
                case Output.Merge merge
                when streamCount > 1 -> new Input(streamCount, InputOrder.MERGED, merge.order());
                case Output.Concatenate _ -> new Input(streamCount, InputOrder.SEQUENTIAL, List.of());
                default -> new Input(streamCount, InputOrder.ARRIVAL, List.of());
            };
        }
        List<Destination> destinations =
                consumers.stream().map(GroupDraft::toDestination).toList();
        List<List<Literal>> bounds = chooseRangeBounds(fragment, GroupDraft.countTasks(consumers));
        // Frames that a task forwards may end in the spool as they are.
        boolean hashesRows = consumers.getFirst().toGroup().forwardsFrames();
        int inputIndex = 0;
        for (GroupDraft producer : producers) {
            producer.route = new Route(output, destinations, inputIndex, bounds, hashesRows);
            inputIndex += producer.taskCount;
        }
    }

    private List<List<Literal>> chooseRangeBounds(Fragment fragment, int partitionCount) {
        List<List<Literal>> sample = request.samplesByFragment().getOrDefault(fragment.id(), List.of());
        return IntStream.range(1, sample.isEmpty() ? 1 : partitionCount)
                .mapToObj(partition -> sample.get((int) ((long) partition * sample.size() / partitionCount)))
                .toList();
    }

    private List<GroupDraft> addDrafts(Fragment fragment, List<Slot> slots) {
        return slots.stream()
                .map(slot -> addDraft(slot.worker(), fragment.root(), slot.taskCount(), slot.splits()))
                .toList();
    }

    private GroupDraft addDraft(@Nullable WorkerSession worker, PlanNode root, int taskCount, List<Split> splits) {
        GroupDraft draft = new GroupDraft(worker, root, nextTaskId, taskCount, splits);
        nextTaskId += taskCount;
        drafts.add(draft);
        return draft;
    }
}
