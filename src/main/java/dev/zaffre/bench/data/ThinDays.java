package dev.zaffre.bench.data;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import org.jspecify.annotations.Nullable;

/**
 * The keys of days that have few sales, but as many groups by product and channel, and by customer, as a day of the preset
 * {@code full}. A thin day has the first rows of the whole day, whose keys enumerate those groups instead of being drawn.
 * Each method takes a row's offset in its day.
 */
record ThinDays(int productCount, int customerCount) {
    /** A day of the preset {@code full} has 55M groups of 12M products, because the busiest ones also have unmatched keys. */
    private static final double PRODUCT_KEY_FACTOR = 1.15;
    /** It has 26M groups of 20M customers. */
    private static final double CUSTOMER_KEY_FACTOR = 1.3;

    static void requireValidSpec(long saleCount, int productCount, int customerCount, @Nullable Slice slice) {
        long rowCount = new ThinDays(productCount, customerCount).getRowCount();
        if (slice != null) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "A dataset with thin days cannot have the slice " + slice);
        }
        if (rowCount > saleCount / Sales.DAY_COUNT) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION,
                    "A thin day needs %d sales for its products and customers, but a whole day has only %d"
                            .formatted(rowCount, saleCount / Sales.DAY_COUNT));
        }
    }

    long getRowCount() {
        return Math.max(getProductKeyCount() * Sales.CHANNELS.size(), getCustomerKeyCount());
    }

    int getChannelIndex(long offset) {
        return (int) (offset % Sales.CHANNELS.size());
    }

    int getProductRank(long offset) {
        return (int) (getProductKeyIndex(offset) % productCount);
    }

    boolean isProductAbsent(long offset) {
        return getProductKeyIndex(offset) >= productCount;
    }

    int getCustomerRank(long offset) {
        return (int) (offset % getCustomerKeyCount() % customerCount);
    }

    boolean isCustomerAbsent(long offset) {
        return offset % getCustomerKeyCount() >= customerCount;
    }

    /** Returns whether an earlier row has the same customer key, so that this one may be NULL. */
    boolean repeatsCustomer(long offset) {
        return offset >= getCustomerKeyCount();
    }

    private long getProductKeyIndex(long offset) {
        return offset / Sales.CHANNELS.size() % getProductKeyCount();
    }

    private long getProductKeyCount() {
        return (long) (productCount * PRODUCT_KEY_FACTOR);
    }

    private long getCustomerKeyCount() {
        return (long) (customerCount * CUSTOMER_KEY_FACTOR);
    }
}
