package dev.zaffre.coordinator.attempt;

import dev.zaffre.common.Work;
import dev.zaffre.dispatch.ControlMessages.AttemptSpec;
import dev.zaffre.dispatch.ControlMessages.Usage;
import dev.zaffre.dispatch.layout.TaskLayout;
import dev.zaffre.exchange.FrameSink;
import dev.zaffre.execution.OperatorContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The task of an attempt that runs on the coordinator. {@link LocalAttempt} describes the methods. */
public interface RootTask {
    /** Creates root tasks. */
    @FunctionalInterface
    interface Factory {
        RootTask createTask(
                String attemptId, TaskLayout layout, AttemptSpec spec, Function<OperatorContext, FrameSink> openSink);
    }

    CompletableFuture<Void> start();

    void markDelivering();

    void cancel();

    CompletableFuture<Void> getEnd();

    Usage observeUsage();

    Usage getUsage();

    Work getProducerWork();
}
