package dev.zaffre.dispatch;

import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.execution.aggregate.AggregateFactory;
import java.util.Map;

/** The scan of a task group, which may also do the work of the steps that follow it. */
public interface ScanStep extends OperatorFactory {
    /** Returns how many steps of the chain it runs, the scan included. */
    int getStepCount();

    /** Returns the splits whose every row has been emitted. */
    int getCompletedSplitCount();

    /** Returns the rows that each runtime filter among its steps has removed, by the index of that step. */
    Map<Integer, Long> getRemovedRowCounts();

    /** Returns the factory for the chain's first aggregation, which may add the cached results of splits that the scan skips. */
    OperatorFactory adaptFirstAggregation(AggregateFactory aggregation);
}
