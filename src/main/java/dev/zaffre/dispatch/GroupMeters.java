package dev.zaffre.dispatch;

import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.exchange.DelegatingFrameSink;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.FrameTag;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.StepMeter;
import dev.zaffre.memory.Buffer;
import dev.zaffre.plan.PlanStatistics;
import dev.zaffre.plan.StepStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The meters of one task group. All operators of an inner node share one. */
final class GroupMeters {
    private final TaskGroup group;
    private final boolean isTimed;
    private final int outputIndex;
    private final Map<Integer, StepMeter> metersByStep = new ConcurrentHashMap<>();

    GroupMeters(TaskGroup group, boolean isTimed) {
        this.group = group;
        this.isTimed = isTimed;
        outputIndex = group.root().listSteps().size();
    }

    /**
     * Measures the operators of a task, which ends with its output. The first operator may run several steps, and counts
     * as the last of them.
     */
    List<OperatorFactory> meterOperators(List<OperatorFactory> factories) {
        List<OperatorFactory> metered = new ArrayList<>();
        int stepIndex = outputIndex + 1 - factories.size();
        for (OperatorFactory factory : factories) {
            metered.add(getMeter(stepIndex++).meterOperators(factory, !group.inner()));
        }
        return metered;
    }

    /** Counts the frames that a task of {@link #meterOperators} writes to {@code sink}. */
    FrameSink meterSink(FrameSink sink) {
        StepMeter meter = getMeter(outputIndex);
        return new DelegatingFrameSink(sink) {
            @Override
            public void write(Buffer frame, FrameTag tag) {
                meter.recordOutput(tag.rowCount(), frame.size());
                super.write(frame, tag);
            }
        };
    }

    /** {@code removedRowCounts} is a result of {@link ScanStep#getRemovedRowCounts}. */
    PlanStatistics getStatistics(Map<Integer, Long> removedRowCounts) {
        Map<Integer, StepStatistics> steps = new HashMap<>();
        metersByStep.forEach((stepIndex, meter) -> steps.put(stepIndex, meter.getStatistics()));
        removedRowCounts.forEach((stepIndex, rowCount) ->
                steps.merge(stepIndex, StepStatistics.ofRemovedRows(rowCount), StepStatistics::merge));
        return new PlanStatistics(Map.of(group.fragmentId(), steps));
    }

    private StepMeter getMeter(int stepIndex) {
        return metersByStep.computeIfAbsent(
                group.inner() ? PlanStatistics.INNER_NODES : stepIndex, _ -> new StepMeter(group.taskCount(), isTimed));
    }
}
