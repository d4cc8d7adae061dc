package dev.zaffre.bench.load;

import dev.zaffre.client.ZaffreClient;

/**
 * One query from its client's side: call {@link #read} or {@link #markUnsent}, then {@link #close}.
 *
 * @param <R> what the client observed
 */
interface ClientRun<R> {
    interface Factory<R> {
        ClientRun<R> createRun(Submission submission, ReadPlan plan, Deadline arrival, Deadline deadline);
    }

    /** Submits the query and reads it as its plan says. */
    Outcome read(ZaffreClient client) throws InterruptedException;

    /** Records that the load generator had too many open queries to send this one. */
    void markUnsent();

    /** Deletes the query. */
    R close() throws InterruptedException;
}
