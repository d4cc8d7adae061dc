package dev.zaffre.dispatch;

import dev.zaffre.dispatch.layout.TaskGroup;
import dev.zaffre.exchange.AttemptExchanges;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.RetainedOutputs;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.PlanNode;
import java.util.List;

/** What differs between the tasks of a worker and the root task of a coordinator. */
public interface NodeBindings {
    /** Returns the source of a group whose chain starts with a scan. */
    ScanStep createScan(TaskGroup group, FragmentContext fragment);

    /** Returns the factory of a join or an image build. */
    OperatorFactory createDataStep(PlanNode step, FragmentContext fragment);

    /** Returns the outputs that the replays of a backup attempt read. */
    default RetainedOutputs getPrimaryOutputs() {
        throw new IllegalStateException("This node retains no output");
    }

    /** Opens the outputs of task {@code taskIndex} of {@code group}, in partition order. */
    List<FrameSink> openSinks(TaskGroup group, int taskIndex, AttemptExchanges exchanges, OperatorContext context);
}
