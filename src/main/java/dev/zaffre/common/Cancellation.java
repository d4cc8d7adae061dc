package dev.zaffre.common;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets a long loop notice that the query for which its thread works has been cancelled. */
public final class Cancellation {
    private static final ScopedValue<BooleanSupplier> IS_CANCELLED = ScopedValue.newInstance();
    private static final long POLL_INTERVAL_MILLISECONDS = 10;

    private Cancellation() {}

    /** Runs {@code work}, within which {@link #throwIfCancelled} consults {@code isCancelled}. */
    public static <T extends @Nullable Object> T runCancellable(BooleanSupplier isCancelled, Supplier<T> work) {
        return ScopedValue.where(IS_CANCELLED, isCancelled).call(work::get);
    }

    /** Waits for {@code future}, and cancels it if the query is cancelled first. */
    public static <T> T waitForResult(CompletableFuture<T> future) {
        try {
            while (!future.handle((_, _) -> true)
                    .completeOnTimeout(false, POLL_INTERVAL_MILLISECONDS, TimeUnit.MILLISECONDS)
                    .join()) {
                throwIfCancelled();
            }
            return Futures.getResult(future);
        } finally {
            future.cancel(false);
        }
    }

    public static void throwIfCancelled() {
        if (IS_CANCELLED.isBound() && IS_CANCELLED.get().getAsBoolean()) {
            throw new ZaffreException(ErrorCode.CANCELLED, "The query was cancelled");
        }
    }
}
