package dev.zaffre.execution;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.zaffre.memory.CLibrary;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The priority of the JVM's optimizing compiler in a process with one core. A burst of queries triggers compilations, which
 * would take half of that core until the burst ends; journal/one-core-workers.md. Thread-safe.
 */
public final class CompilerThread {
    private static final String NAME_PREFIX = "C2 Compiler";
    private static final int PRIO_PROCESS = 0;

    /** Leaves the compiler 7% of a core that one other thread uses. */
    static final int LOW_NICE_VALUE = 12;

    private static final MethodHandle SET_PRIORITY =
            CLibrary.linkFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

    private static volatile @Nullable CompilerThread instance;

    private final IntConsumer niceValueSetter;
    private boolean isLowered;

    CompilerThread(IntConsumer niceValueSetter) {
        this.niceValueSetter = niceValueSetter;
    }

    /**
     * Lets the task schedulers of this process change the priority from now on. Does nothing with several cores, or if the process
     * may not restore a priority, which needs CAP_SYS_NICE or an RLIMIT_NICE of 20.
     */
    public static void enablePriorityChanges() {
        if (Runtime.getRuntime().availableProcessors() > 1 || !canRestorePriority()) {
            return;
        }
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (readName(thread).startsWith(NAME_PREFIX)) {
                    int threadId = Integer.parseInt(thread.getFileName().toString());
                    instance = new CompilerThread(niceValue -> {
                        var _ = trySetNiceValue(threadId, niceValue);
                    });
                }
            }
        } catch (IOException _) {
            // The thread keeps its priority.
        }
    }

    /** Returns nothing unless the priority may be changed. */
    static @Nullable CompilerThread getInstance() {
        return instance;
    }

    synchronized void setLowered(boolean shouldLower) {
        if (isLowered != shouldLower) {
            isLowered = shouldLower;
            niceValueSetter.accept(shouldLower ? LOW_NICE_VALUE : 0);
        }
    }

    /** Tries it on a new thread, because a failure is permanent. */
    private static boolean canRestorePriority() {
        return CompletableFuture.supplyAsync(
                        () -> trySetNiceValue(0, LOW_NICE_VALUE) && trySetNiceValue(0, 0),
                        task -> Thread.ofPlatform().name("priority-probe").start(task))
                .join();
    }

    private static String readName(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException _) {
            // The thread has ended.
            return "";
        }
    }

    /** A {@code threadId} of 0 means the calling thread. */
    private static boolean trySetNiceValue(int threadId, int niceValue) {
        try {
            return (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("setpriority failed", e);
        }
    }
}
