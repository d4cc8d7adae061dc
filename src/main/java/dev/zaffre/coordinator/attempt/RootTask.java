package dev.zaffre.coordinator.attempt;

import dev.zaffre.common.Work;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.exchange.ReceivedStreams;
import dev.zaffre.execution.OperatorContext;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The task of an attempt that runs on the coordinator. {@link LocalAttempt} describes the methods. */
public interface RootTask {
    /** Creates root tasks. That of a hedged primary attempt fills {@code primaryInputs}, and those of its backups read them. */
    @FunctionalInterface
    interface Factory {
        RootTask createTask(
                String attemptId,
                TaskLayout layout,
                AttemptSpec spec,
                ReceivedStreams primaryInputs,
                Function<OperatorContext, FrameSink> openSink);
    }

    CompletableFuture<Void> start();

    CompletableFuture<?> bufferOutputs(Set<Integer> fragmentIds);

    CompletableFuture<Void> readAhead();

    void markDelivering();

    void cancel();

    CompletableFuture<Void> getEnd();

    Usage observeUsage();

    Usage getUsage();

    Work getProducerWork();
}
