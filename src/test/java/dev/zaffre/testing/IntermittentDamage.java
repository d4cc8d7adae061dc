package dev.zaffre.testing;

import dev.zaffre.memory.NativeMemory;
import java.util.concurrent.CompletableFuture;

/** Flips a bit of a mapped file back and forth until it is closed, like a page that the disk misreads only at times. */
public final class IntermittentDamage implements AutoCloseable {
    private final CompletableFuture<?> started = new CompletableFuture<>();
    private final CompletableFuture<?> ended;
    private volatile boolean closed;

    public IntermittentDamage(long address) {
        ended = CompletableFuture.runAsync(() -> flipBit(address), Thread.ofPlatform()::start);
        started.join();
    }

    /** Restores the bit. It must precede the unmapping. */
    @Override
    public void close() {
        closed = true;
        ended.join();
    }

    private void flipBit(long address) {
        byte original = NativeMemory.getByte(address);
        started.complete(null);
        for (int mask = 1; !closed; mask ^= 1) {
            NativeMemory.setByte(address, (byte) (original ^ mask));
        }
        NativeMemory.setByte(address, original);
    }
}
