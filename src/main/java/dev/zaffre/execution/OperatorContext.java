package dev.zaffre.execution;

import dev.zaffre.common.Futures;
import dev.zaffre.memory.MemoryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** The resources of one operator. */
public final class OperatorContext {
    private final FragmentContext fragment;
    private final MemoryContext memory;
    private final List<CompletableFuture<?>> pendingIo = new ArrayList<>();

    public OperatorContext(FragmentContext fragment) {
        this.fragment = fragment;
        this.memory = fragment.memory().createChild();
    }

    public FragmentContext getFragment() {
        return fragment;
    }

    /** Returns the operator's own memory, which is freed when the operator has finished or its task ends. */
    public MemoryContext getMemory() {
        return memory;
    }

    public int getBatchSize() {
        return fragment.batchSize();
    }

    /** Runs blocking I/O on another thread. The operator is not closed, nor its memory freed, while it runs. */
    public <T> CompletableFuture<T> runIo(Callable<T> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        fragment.ioExecutor().execute(() -> {
            try {
                result.complete(operation.call());
            } catch (Throwable e) {
                // Reading a mapped file on a failing disk throws InternalError.
                result.completeExceptionally(e);
            }
        });
        pendingIo.removeIf(CompletableFuture::isDone);
        pendingIo.add(result);
        return result;
    }

    /** Returns a future that completes, normally or not, when no I/O is running. */
    CompletableFuture<?> whenIoIsDone() {
        return Futures.whenAllEnd(pendingIo);
    }
}
