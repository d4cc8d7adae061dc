package dev.zaffre.execution;

import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.QueryMemory;
import dev.zaffre.memory.SpillSpace;
import java.util.concurrent.Executor;

/**
 * What the tasks of one query share on one node.
 *
 * @param queryId identifies one attempt of a query
 * @param batchSize the most rows in a batch
 * @param ioExecutor for blocking I/O that does not touch query memory; see {@link OperatorContext#runIo}
 * @param spillExecutor writes and deletes temporary files
 */
public record FragmentContext(
        String queryId,
        int batchSize,
        QueryMemory queryMemory,
        CpuAccount cpuAccount,
        Executor ioExecutor,
        Executor spillExecutor,
        SpillSpace.Account spillAccount) {
    /** Returns the memory for state that tasks share; it is freed when the query ends on this node. */
    public MemoryContext memory() {
        return queryMemory.getContext();
    }
}
