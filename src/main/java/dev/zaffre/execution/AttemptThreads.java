package dev.zaffre.execution;

import java.util.concurrent.Executor;

/** Names a thread after the attempt that it works for, by which the JVM's crash report blames a query. */
public final class AttemptThreads {
    /** Precedes the id of the attempt in a thread's name. */
    public static final String NAME_SEPARATOR = " attempt ";

    private AttemptThreads() {}

    /** Returns an executor whose threads have the name of {@code attemptId} while they run its tasks. */
    public static Executor wrapExecutor(Executor executor, String attemptId) {
        return task -> executor.execute(() -> {
            Thread thread = Thread.currentThread();
            String previousName = thread.getName();
            int separatorIndex = previousName.indexOf(NAME_SEPARATOR);
            thread.setName((separatorIndex < 0 ? previousName : previousName.substring(0, separatorIndex))
                    + NAME_SEPARATOR
                    + attemptId);
            try {
                task.run();
            } finally {
                thread.setName(previousName);
            }
        });
    }

    /** As the other overload, for the attempt of the calling thread, if it has one. */
    public static Executor wrapExecutor(Executor executor) {
        String name = Thread.currentThread().getName();
        int separatorIndex = name.indexOf(NAME_SEPARATOR);
        return separatorIndex < 0
                ? executor
                : wrapExecutor(executor, name.substring(separatorIndex + NAME_SEPARATOR.length()));
    }
}
