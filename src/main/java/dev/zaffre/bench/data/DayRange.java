package dev.zaffre.bench.data;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;

/** The days from {@code start} up to, but excluding, {@code end}, counted from {@link Sales#FIRST_DATE}. */
public record DayRange(int start, int end) {
    /** Parses one date, or the inclusive range {@code FIRST..LAST}. */
    public static DayRange parse(String text) {
        try {
            List<Integer> days = Stream.of(text.split("\\.\\.", 2))
                    .map(date -> (int) ChronoUnit.DAYS.between(Sales.FIRST_DATE, LocalDate.parse(date)))
                    .toList();
            return new DayRange(days.getFirst(), days.getLast() + 1);
        } catch (DateTimeParseException _) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "Invalid dates '" + text + "': expected YYYY-MM-DD or YYYY-MM-DD..YYYY-MM-DD");
        }
    }

    public int getDayCount() {
        return end - start;
    }

    public boolean containsDay(int day) {
        return day >= start && day < end;
    }

    @Override
    public String toString() {
        return Sales.FIRST_DATE.plusDays(start) + ".." + Sales.FIRST_DATE.plusDays(end - 1L);
    }
}
