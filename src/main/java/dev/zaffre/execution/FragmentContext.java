package dev.zaffre.execution;

import dev.zaffre.memory.MemoryContext;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/**
 * What the tasks of one query share on one node.
 *
 * @param queryId identifies one attempt of a query
 * @param batchSize the most rows in a batch
 * @param memory for state that tasks share; it is freed when the query ends on this node
 * @param ioExecutor for blocking I/O that does not touch query memory; see {@link OperatorContext#runIo}
 * @param spillDirectory an existing directory that the node's queries share
 */
public record FragmentContext(
        String queryId,
        int batchSize,
        MemoryContext memory,
        CpuAccount cpuAccount,
        Executor ioExecutor,
        Path spillDirectory) {}
