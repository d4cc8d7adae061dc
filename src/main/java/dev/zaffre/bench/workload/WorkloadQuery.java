package dev.zaffre.bench.workload;

import dev.zaffre.bench.data.DayRange;
import dev.zaffre.bench.data.Sales;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;

/**
 * A query of the workload with its parameters.
 *
 * @param firstDay days from {@link Sales#FIRST_DATE} to the first date of the range
 * @param parameter the number of the region, category, store, segment or subcategory; for A1, the cost in cents
 * @param secondsPerDay an export of one day keeps only the sales before this second of the day
 * @param nameCharacters A1 and A3 keep only the products whose name has these characters, in this order
 */
public record WorkloadQuery(
        QueryKind kind, int firstDay, int dayCount, int parameter, int secondsPerDay, String nameCharacters)
        implements RetailQuery {
    @Override
    public String getName() {
        return kind.name();
    }

    @Override
    public DayRange getDays() {
        return new DayRange(firstDay, firstDay + dayCount);
    }

    @Override
    public boolean isOrdered() {
        return kind.isOrdered();
    }

    @Override
    public String toSql() {
        LocalDate startDate = Sales.FIRST_DATE.plusDays(firstDay);
        return kind.getTemplate()
                .replace(":start", "DATE '" + startDate + "'")
                .replace(":end", "DATE '" + startDate.plusDays(dayCount - 1L) + "'")
                .replace(":parameter", Integer.toString(parameter))
                .replace(":cost", BigDecimal.valueOf(parameter, 2).toPlainString())
                .replace(":filters", formatFilters(startDate));
    }

    private String formatFilters(LocalDate startDate) {
        if (secondsPerDay < Sales.SECONDS_PER_DAY) {
            String time = LocalTime.ofSecondOfDay(secondsPerDay).format(DateTimeFormatter.ISO_LOCAL_TIME);
            return " AND s.sale_time < TIMESTAMP '" + startDate + " " + time + "'";
        }
        return nameCharacters.isEmpty()
                ? ""
                : " AND p.product_name LIKE '%" + nameCharacters.replaceAll("\\w", "$0%") + "'";
    }
}
