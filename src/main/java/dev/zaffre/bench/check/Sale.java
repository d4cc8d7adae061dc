package dev.zaffre.bench.check;

import static java.util.Comparator.comparingLong;

import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.data.SparseKeys;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code sales}. Money is in cents.
 *
 * @param product the row of {@code product}, or -1 without a match
 */
record Sale(
        long id,
        long epochDay,
        long epochMicros,
        int storeId,
        long productId,
        int product,
        @Nullable Long customerId,
        String channel,
        int quantity,
        long unitPrice,
        long amount) {
    static final Comparator<Sale> BY_TIME = comparingLong(Sale::epochMicros).thenComparingLong(Sale::id);

    static Sale create(Sales sales, long row) {
        long productId = sales.getProductId(row);
        return new Sale(
                sales.getId(row),
                sales.getEpochDay(row),
                sales.getEpochMicros(row),
                sales.getStoreId(row),
                productId,
                SparseKeys.findRow(productId),
                sales.isCustomerNull(row) ? null : sales.getCustomerId(row),
                sales.getChannel(row),
                sales.getQuantity(row),
                sales.getUnitPrice(row),
                sales.getAmount(row));
    }

    static long sumAmounts(List<Sale> sales) {
        return Rows.sumItems(sales, Sale::amount);
    }

    static Row computeCountAndRevenue(List<Sale> sales) {
        return Rows.createRow(sales.size(), sumAmounts(sales));
    }

    static Row computeUnitsAndRevenue(List<Sale> sales) {
        return Rows.createRow(Rows.sumItems(sales, Sale::quantity), sumAmounts(sales));
    }

    /** Returns each sale with its predecessor by time among those of the same customer, or of all without one. */
    static <T> List<T> mapWithPrevious(List<Sale> sales, BiFunction<Sale, @Nullable Sale, T> mapper) {
        List<T> results = new ArrayList<>();
        for (List<Sale> group : Rows.groupItems(sales, Sale::customerId)) {
            Sale previous = null;
            for (Sale sale : group.stream().sorted(BY_TIME).toList()) {
                results.add(mapper.apply(sale, previous));
                previous = sale;
            }
        }
        return results;
    }

    boolean hasProduct() {
        return product >= 0;
    }

    boolean hasCustomerId() {
        return customerId != null;
    }

    /** Returns the row of {@code customer_profile}, or -1 without a match. */
    int findCustomer() {
        return customerId == null ? -1 : SparseKeys.findRow(customerId);
    }

    String formatDate() {
        return LocalDate.ofEpochDay(epochDay).toString();
    }
}
