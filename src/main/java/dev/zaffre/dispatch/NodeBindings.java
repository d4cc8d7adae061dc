package dev.zaffre.dispatch;

import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.QueryExchanges;
import dev.zaffre.execution.FragmentContext;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.plan.PlanNode;
import java.util.List;

/** What differs between the tasks of a worker and the root task of a coordinator. */
public interface NodeBindings {
    /** Returns the factory of a step that needs the node's data: a scan, a join or an image build. */
    OperatorFactory createDataStep(PlanNode step, TaskGroup group, FragmentContext fragment);

    /** Opens the outputs of task {@code taskIndex} of {@code group}, in partition order. */
    List<FrameSink> openSinks(TaskGroup group, int taskIndex, QueryExchanges exchanges, OperatorContext context);
}
