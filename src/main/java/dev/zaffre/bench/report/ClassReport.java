package dev.zaffre.bench.report;

import dev.zaffre.bench.load.Outcome;
import dev.zaffre.bench.load.QueryRecord;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/**
 * The figures of one client class. A refused, unsent or failed query counts as an infinite time.
 *
 * @param closedEarly queries that their client closed before the last row, as planned
 * @param unsentCount open-loop queries that arrived while the load generator had too many open
 * @param rowsPerSecond the rows that one client reads in a second, from arrival until it stops reading
 * @param releaseMs the time from SPOOLED until the workers released the query
 */
public record ClassReport(
        String name,
        long completions,
        long closedEarly,
        long refusals,
        long unsentCount,
        long failures,
        long rowCount,
        double rowsPerSecond,
        Distribution firstPageMs,
        Distribution spooledMs,
        Distribution lastRowMs,
        Distribution releaseMs) {

    static ClassReport of(String name, List<QueryRecord> records) {
        long rowCount = records.stream().mapToLong(QueryRecord::rowCount).sum();
        long readNanos = records.stream()
                .mapToLong(record -> record.endNanos() - record.arrivalNanos())
                .sum();
        return new ClassReport(
                name,
                countOutcomes(records, Outcome.COMPLETED),
                countOutcomes(records, Outcome.CLOSED),
                countOutcomes(records, Outcome.REFUSED),
                countOutcomes(records, Outcome.UNSENT),
                countOutcomes(records, Outcome.FAILED) + countOutcomes(records, Outcome.WRONG),
                rowCount,
                rowCount * 1e9 / readNanos,
                summarizeTimes(records, QueryRecord::firstPageMillis),
                summarizeTimes(records, QueryRecord::spooledMillis),
                summarizeTimes(records, QueryRecord::lastRowMillis),
                Distribution.of(records.stream().mapToDouble(QueryRecord::releaseMillis)));
    }

    private static long countOutcomes(List<QueryRecord> records, Outcome outcome) {
        return records.stream().filter(record -> record.outcome() == outcome).count();
    }

    static Distribution summarizeTimes(List<QueryRecord> records, ToDoubleFunction<QueryRecord> time) {
        return Distribution.of(streamTimes(records, time));
    }

    static DoubleStream streamTimes(List<QueryRecord> records, ToDoubleFunction<QueryRecord> time) {
        return records.stream().mapToDouble(record -> switch (record.outcome()) {
            case COMPLETED, CLOSED -> time.applyAsDouble(record);
            case REFUSED, UNSENT, FAILED, WRONG -> Double.POSITIVE_INFINITY;
        });
    }
}
