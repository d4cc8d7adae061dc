package dev.zaffre.bench.load;

import dev.zaffre.bench.check.Digest;
import dev.zaffre.bench.check.DigestMode;
import dev.zaffre.client.FetchRequest;
import dev.zaffre.client.Page;
import dev.zaffre.client.PageDecoder;
import dev.zaffre.client.Query;
import dev.zaffre.common.BlockingTasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Fetches the pages of one query in order, up to {@code plan.parallelism()} at once, and checks each one's size. */
final class PageReader {
    /** A page that contradicts its headers or its request. */
    static final class WrongPageException extends RuntimeException {
        WrongPageException(String message) {
            super(message);
        }
    }

    private final Query query;
    private final ReadPlan plan;
    private final DigestMode digestMode;
    private final Deadline deadline;
    private final Executor executor;
    /** Fetches past the end of the result fail, but their outcome is never read. */
    private final Deque<CompletableFuture<Optional<Page<Digest>>>> pendingFetches = new ArrayDeque<>();

    private Digest digest = Digest.EMPTY;
    private boolean isAtEnd;

    PageReader(Query query, ReadPlan plan, DigestMode digestMode, Deadline deadline) {
        this.query = query;
        this.plan = plan;
        this.digestMode = digestMode;
        this.deadline = deadline;
        this.executor = plan.parallelism() == 1 ? Runnable::run : BlockingTasks::start;
    }

    /** Reads the next page, or returns false if the deadline passes first. */
    boolean readPage() {
        long readRowCount = digest.rowCount();
        while (pendingFetches.size() < plan.parallelism()) {
            long offset = readRowCount + pendingFetches.size() * plan.pageSize();
            long acknowledgedOffset = plan.parallelism() == 1 ? 0 : readRowCount;
            pendingFetches.add(CompletableFuture.supplyAsync(() -> fetchPage(offset, acknowledgedOffset), executor));
        }
        Optional<Page<Digest>> page = pendingFetches.remove().join();
        page.ifPresent(this::addPage);
        return page.isPresent();
    }

    Digest getDigest() {
        return digest;
    }

    boolean isAtEnd() {
        return isAtEnd;
    }

    private Optional<Page<Digest>> fetchPage(long offset, long acknowledgedOffset) {
        PageDecoder<Digest> decoder = digestMode.createDecoder(plan.format(), query.getColumns(), offset);
        Optional<Page<Digest>> page = Optional.empty();
        try {
            while (page.isEmpty() && !deadline.hasPassed()) {
                Duration wait = deadline.limitTo(Deadline.after(FetchRequest.MAXIMUM_WAIT))
                        .getRemaining();
                page = query.tryFetchPage(new FetchRequest(offset, plan.pageSize(), acknowledgedOffset, wait), decoder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return page;
    }

    private void addPage(Page<Digest> page) {
        long rowCount = page.content().rowCount();
        long smallestLastPage = digest.rowCount() == 0 ? 0 : 1;
        long minimumRowCount = page.isEndOfResults() ? smallestLastPage : plan.pageSize();
        if (rowCount != page.rowCount() || rowCount < minimumRowCount || rowCount > plan.pageSize()) {
            throw new WrongPageException("The page at offset %d with limit %d has %d rows, row count %d and end flag %b"
                    .formatted(digest.rowCount(), plan.pageSize(), rowCount, page.rowCount(), page.isEndOfResults()));
        }
        digest = digest.add(page.content());
        isAtEnd = page.isEndOfResults();
    }
}
