package dev.zaffre.bench.data;

/** The rows of {@code customer_profile}, as functions of the row index. Money is in cents. */
public final class Customers {
    public static final int SEGMENT_COUNT = 12;

    private static final int CITY_COUNT = 2000;
    private static final String[] LOYALTY_TIERS = {"bronze", "silver", "gold", "platinum"};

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

    public long getId(long row) {
        return keys.getKey(row);
    }

    public String getSegment(long row) {
        return "segment_" + segment.getInt(row, SEGMENT_COUNT);
    }

    public String getLoyaltyTier(long row) {
        return loyaltyTier.getElement(row, LOYALTY_TIERS);
    }

    public String getCity(long row) {
        return "city_" + city.getInt(row, CITY_COUNT);
    }

    int getBirthYear(long row) {
        return 1940 + birthYear.getInt(row, 68);
    }

    long getLifetimeValue(long row) {
        return lifetimeValue.getInt(row, 5_000_000);
    }
}
