package dev.zaffre.execution;

import dev.zaffre.common.Futures;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The resources of one operator. */
public final class OperatorContext {
    private final FragmentContext fragment;
    private final MemoryContext memory;
    private final List<CompletableFuture<?>> pendingIo;

    private @Nullable SpillChannel spillChannel;

    public OperatorContext(FragmentContext fragment) {
        this(fragment, fragment.memory().createChild(), new ArrayList<>());
    }

    private OperatorContext(FragmentContext fragment, MemoryContext memory, List<CompletableFuture<?>> pendingIo) {
        this.fragment = fragment;
        this.memory = memory;
        this.pendingIo = pendingIo;
    }

    /** Returns the context of a nested operator, which shares the temporary file. Its memory may be closed early. */
    public OperatorContext createChild() {
        OperatorContext child = new OperatorContext(fragment, memory.createChild(), pendingIo);
        child.spillChannel = getSpillChannel();
        return child;
    }

    public FragmentContext getFragment() {
        return fragment;
    }

    /** Returns the operator's own memory, which is freed when the operator has finished or its task ends. */
    public MemoryContext getMemory() {
        return memory;
    }

    /** Returns the operator's temporary file, which is deleted when its memory is freed. */
    public SpillChannel getSpillChannel() {
        if (spillChannel == null) {
            spillChannel = new SpillChannel(this);
        }
        return spillChannel;
    }

    public int getBatchSize() {
        return fragment.batchSize();
    }

    /** Runs blocking I/O on another thread. The operator is not closed, nor its memory freed, while it runs. */
    public <T> CompletableFuture<T> runIo(Callable<T> operation) {
        return runIo(fragment.ioExecutor(), operation);
    }

    /** Like {@link #runIo(Callable)}, for an operation that waits too long to occupy one of the node's few I/O threads. */
    public <T> CompletableFuture<T> runIo(Executor executor, Callable<T> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        long startNanos = System.nanoTime();
        AttemptThreads.wrapExecutor(executor, fragment.queryId()).execute(() -> {
            try {
                T value = operation.call();
                fragment.cpuAccount().addDiskNanos(System.nanoTime() - startNanos);
                result.complete(value);
            } catch (Throwable e) {
                // Reading a mapped file on a failing disk throws InternalError.
                result.completeExceptionally(e);
            }
        });
        pendingIo.removeIf(CompletableFuture::isDone);
        pendingIo.add(result);
        return result;
    }

    /** Frees the memory and deletes the temporary file. No I/O may be running. */
    void close() {
        memory.close();
        if (spillChannel != null) {
            spillChannel.close();
        }
    }

    /** Returns a future that completes, normally or not, when no I/O is running. */
    CompletableFuture<?> whenIoIsDone() {
        return Futures.whenAllEnd(pendingIo);
    }
}
