package dev.zaffre.execution;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.zaffre.memory.CLibrary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.IntConsumer;

/**
 * The kernel priorities of the threads of a worker with one core. At equal priorities, each step of an interactive query shares
 * that core with batch tasks, the compilers and background threads, and waits up to a clock tick for each of them;
 * journal/one-core-workers.md. Thread-safe.
 */
public final class ThreadPriorities {
    /** It leaves each other runnable thread a tenth of the core. Network threads get no more than interactive tasks, because they also carry bulk traffic. */
    static final int RAISED_NICE_VALUE = -10;

    private static final int CALLING_THREAD_ID = 0;
    private static final int PRIO_PROCESS = 0;

    /** The default policy, with which new threads do not inherit a raised priority. */
    private static final int SCHED_OTHER_RESET_ON_FORK = 0x4000_0000;

    private static final MethodHandle SET_PRIORITY =
            CLibrary.linkFunction("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle SET_SCHEDULER =
            CLibrary.linkFunction("sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

    private static volatile boolean isEnabled;
    private static volatile boolean areBurstsEnabled;

    private ThreadPriorities() {}

    /**
     * Applies to the threads that start from now on. Does nothing with several cores, or unless the process may raise priorities, which
     * needs CAP_SYS_NICE or an RLIMIT_NICE of 30.
     */
    public static void enablePriorities() {
        isEnabled = Runtime.getRuntime().availableProcessors() == 1
                && CompletableFuture.supplyAsync(
                                () -> tryRaisePriority(CALLING_THREAD_ID),
                                task -> Thread.ofPlatform()
                                        .name("priority-probe")
                                        .start(task))
                        .join();
        if (isEnabled) {
            raisePauseThreads();
        }
    }

    /** Lets execution threads precede the compilers. Call it after the warm-up, which exists for them. */
    public static void enableBursts() {
        areBurstsEnabled = true;
    }

    /** Lets the calling thread precede batch tasks and background threads. */
    public static void raiseCurrentThread() {
        var _ = isEnabled && tryRaisePriority(CALLING_THREAD_ID);
    }

    /** Returns a factory whose threads call {@link #raiseCurrentThread}. */
    public static ThreadFactory createUrgentFactory(ThreadFactory threads) {
        return task -> threads.newThread(() -> {
            raiseCurrentThread();
            task.run();
        });
    }

    /** Returns a setter of the calling thread's nice value. Any thread may use it, but only until the calling one ends. */
    static IntConsumer createNiceValueSetter() {
        if (!isEnabled || !tryResetOnFork(CALLING_THREAD_ID)) {
            return _ -> {};
        }
        try {
            int threadId = parseThreadId(Files.readSymbolicLink(Path.of("/proc/thread-self")));
            return niceValue -> {
                var _ = areBurstsEnabled && trySetNiceValue(threadId, niceValue);
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The compilers go on during a pause of the collector, and would double it. */
    private static void raisePauseThreads() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                String name = readName(thread);
                var _ = (name.startsWith("VM Thread") || name.startsWith("GC Thread"))
                        && tryRaisePriority(parseThreadId(thread));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int parseThreadId(Path thread) {
        return Integer.parseInt(thread.getFileName().toString());
    }

    private static String readName(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException _) {
            // The thread has ended.
            return "";
        }
    }

    private static boolean tryRaisePriority(int threadId) {
        return tryResetOnFork(threadId) && trySetNiceValue(threadId, RAISED_NICE_VALUE);
    }

    private static boolean tryResetOnFork(int threadId) {
        try (Arena arena = Arena.ofConfined()) {
            return (int) SET_SCHEDULER.invokeExact(threadId, SCHED_OTHER_RESET_ON_FORK, arena.allocate(JAVA_INT)) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("sched_setscheduler failed", e);
        }
    }

    private static boolean trySetNiceValue(int threadId, int niceValue) {
        try {
            return (int) SET_PRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("setpriority failed", e);
        }
    }
}
