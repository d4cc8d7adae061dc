package dev.zaffre.bench.data;

import java.util.List;

/** The rows of {@code customer_profile}, as functions of the row index. Money is in cents. */
public final class Customers {
    public static final int SEGMENT_COUNT = 12;
    public static final List<String> LOYALTY_TIERS = List.of("bronze", "silver", "gold", "platinum");

    private static final int CITY_COUNT = 2000;

    private final SparseKeys keys;
    private final RandomField segment;
    private final RandomField loyaltyTier;
    private final RandomField city;
    private final RandomField birthYear;
    private final RandomField lifetimeValue;

    Customers(long seed) {
        keys = new SparseKeys(seed, "customer_id");
        segment = new RandomField(seed, "segment");
        loyaltyTier = new RandomField(seed, "loyalty_tier");
        city = new RandomField(seed, "city");
        birthYear = new RandomField(seed, "birth_year");
        lifetimeValue = new RandomField(seed, "lifetime_value");
    }

    /** Returns how often each of {@code customerCount} rows buys. */
    public static SkewedDistribution createActivity(int customerCount) {
        return new SkewedDistribution(customerCount, 1000);
    }

    public long getId(long row) {
        return keys.getKey(row);
    }

    public String getSegment(long row) {
        return formatSegment(getSegmentNumber(row));
    }

    public int getSegmentNumber(long row) {
        return segment.getInt(row, SEGMENT_COUNT);
    }

    public static String formatSegment(int number) {
        return "segment_" + number;
    }

    public String getLoyaltyTier(long row) {
        return LOYALTY_TIERS.get(getLoyaltyTierIndex(row));
    }

    public int getLoyaltyTierIndex(long row) {
        return loyaltyTier.getInt(row, LOYALTY_TIERS.size());
    }

    public String getCity(long row) {
        return "city_" + city.getInt(row, CITY_COUNT);
    }

    public int getBirthYear(long row) {
        return 1940 + birthYear.getInt(row, 68);
    }

    public long getLifetimeValue(long row) {
        return lifetimeValue.getInt(row, 5_000_000);
    }
}
