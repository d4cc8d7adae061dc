package dev.zaffre.bench.load;

import java.time.Duration;

/** An instant on the System.nanoTime clock. */
record Deadline(long nanos) {
    static Deadline now() {
        return new Deadline(System.nanoTime());
    }

    static Deadline after(Duration duration) {
        return now().plus(duration);
    }

    Deadline plus(Duration duration) {
        return new Deadline(nanos + duration.toNanos());
    }

    Deadline limitTo(Deadline other) {
        return isBefore(other) ? this : other;
    }

    boolean isBefore(Deadline other) {
        return nanos - other.nanos < 0;
    }

    boolean hasPassed() {
        return !now().isBefore(this);
    }

    Duration getRemaining() {
        return Duration.ofNanos(Math.max(0, nanos - System.nanoTime()));
    }

    double getElapsedMillis() {
        return (System.nanoTime() - nanos) / 1e6;
    }

    void sleepUntilPassed() throws InterruptedException {
        if (!hasPassed()) {
            Thread.sleep(getRemaining());
        }
    }
}
