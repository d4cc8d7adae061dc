package dev.zaffre.coordinator.retry;

/** The permission for another attempt, which may have to wait. */
@FunctionalInterface
public interface Retry {
    Retry AT_ONCE = () -> true;

    /** Returns whether the attempt may start now. It throws the query's error if what it waits for has not happened in time. */
    boolean checkDue();
}
