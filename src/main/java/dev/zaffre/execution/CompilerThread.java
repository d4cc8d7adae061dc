package dev.zaffre.execution;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.zaffre.memory.CLibrary;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The thread of the JVM's optimizing compiler in a process with one core. A burst of queries triggers compilations, which
 * would take half of that core until the burst ends; journal/one-core-workers.md. Thread-safe.
 */
public final class CompilerThread {
    private static final String NAME_PREFIX = "C2 Compiler";
    private static final int PRIO_PROCESS = 0;

    /** Leaves the compiler 7% of a contended core. {@link CompilerShare} restores its half under a sustained load. */
    private static final int NICE_VALUE = 12;

    /** Present once the priority has been lowered. */
    private static volatile @Nullable Path statFile;

    private CompilerThread() {}

    /** Lowers the thread's priority for the rest of the process's life. Does nothing with several cores, or without /proc. */
    public static void lowerPriority() {
        if (Runtime.getRuntime().availableProcessors() > 1) {
            return;
        }
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (readOrEmpty(thread.resolve("comm")).startsWith(NAME_PREFIX)
                        && setNiceValue(Integer.parseInt(thread.getFileName().toString()))) {
                    statFile = thread.resolve("stat");
                }
            }
        } catch (IOException _) {
            // The thread keeps its priority.
        }
    }

    /** Returns whether the thread has a lowered priority and is runnable. */
    static boolean isWaitingForCore() {
        Path file = statFile;
        return file != null && readOrEmpty(file).contains(") R ");
    }

    private static String readOrEmpty(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException _) {
            // The thread has ended.
            return "";
        }
    }

    private static boolean setNiceValue(int threadId) {
        try {
            return (int) CLibrary.linkFunction(
                                    "setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                            .invokeExact(PRIO_PROCESS, threadId, NICE_VALUE)
                    == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("setpriority failed", e);
        }
    }
}
