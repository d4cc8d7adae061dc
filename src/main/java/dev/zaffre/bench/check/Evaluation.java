package dev.zaffre.bench.check;

import dev.zaffre.bench.data.DayRange;
import dev.zaffre.bench.data.RowFilter;
import dev.zaffre.bench.data.Sales;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** A query whose dataset has been scanned. Evaluating it with further rows does not repeat that scan. */
interface Evaluation<T> {
    /** Returns the result over the dataset and the sales {@code addedRows}, which are of the query's days. */
    T evaluateWith(long[] addedRows);

    /** Returns a parallel stream of the sales of {@code days} that pass {@code filter} and {@code condition}. */
    static Evaluation<LongStream> selectRows(Sales sales, DayRange days, RowFilter filter, LongPredicate condition) {
        long[] rows = sales.streamBatches(days.start(), days.getDayCount(), filter)
                .flatMapToLong(LongStream::of)
                .filter(condition)
                .toArray();
        return addedRows -> LongStream.concat(
                        LongStream.of(rows), LongStream.of(addedRows).filter(condition.and(filter::containsRow)))
                .parallel();
    }

    default <R> Evaluation<R> map(Function<T, R> step) {
        return addedRows -> step.apply(evaluateWith(addedRows));
    }
}
