package dev.zaffre.common;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Combines and reads futures. */
public final class Futures {
    private Futures() {}

    /** Returns the future of {@code key} in {@code cache}. {@code fetcher} replaces one that is missing or has failed. */
    public static <K, V> CompletableFuture<V> getOrFetch(
            Map<K, CompletableFuture<V>> cache, K key, Supplier<CompletableFuture<V>> fetcher) {
        return cache.compute(
                key, (_, cached) -> cached == null || cached.isCompletedExceptionally() ? fetcher.get() : cached);
    }

    /** Returns a future that completes after the last of {@code futures}, and fails if any has failed. */
    public static CompletableFuture<Void> whenAllEnd(Collection<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    }

    /** Like {@link #whenAllEnd}, but it fails with the first failure, without waiting for the other futures. */
    public static CompletableFuture<Void> whenAllSucceed(Collection<? extends CompletableFuture<?>> futures) {
        CompletableFuture<Void> all = whenAllEnd(futures);
        for (CompletableFuture<?> future : futures) {
            var _ = future.exceptionally(failure -> {
                all.completeExceptionally(failure);
                return null;
            });
        }
        return all;
    }

    /** Like {@link #whenAllEnd}, with the results in the order of {@code futures}. */
    public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return whenAllEnd(futures)
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Like {@link CompletableFuture#orTimeout}, at the System.nanoTime of {@code deadlineNanos}, which may advance. */
    public static <T> CompletableFuture<T> failAtDeadline(CompletableFuture<T> future, LongSupplier deadlineNanos) {
        long remainingNanos = deadlineNanos.getAsLong() - System.nanoTime();
        if (remainingNanos <= 0) {
            future.completeExceptionally(new TimeoutException());
        } else {
            var _ = future.copy()
                    .orTimeout(remainingNanos, TimeUnit.NANOSECONDS)
                    .whenComplete((_, _) -> {
                        if (!future.isDone()) {
                            var _ = failAtDeadline(future, deadlineNanos);
                        }
                    });
        }
        return future;
    }

    /** Waits for {@code future}, and throws its failure as a {@link ZaffreException}. */
    public static <T extends @Nullable Object> T getResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw ZaffreException.from(e);
        }
    }
}
