package dev.zaffre.bench.data;

/** The standard dataset sizes. */
public enum Preset {
    SMALL(2_000_000, 50_000, 200_000),
    HOST(200_000_000, 12_000_000, 20_000_000),
    /** One worker core's part of 60 TB on 300 workers of 16 cores. */
    SHARE(365_000_000, 12_000_000, 20_000_000);

    private final long saleCount;
    private final int productCount;
    private final int customerCount;

    Preset(long saleCount, int productCount, int customerCount) {
        this.saleCount = saleCount;
        this.productCount = productCount;
        this.customerCount = customerCount;
    }

    public long getSaleCount() {
        return saleCount;
    }

    public DatasetSpec createSpec(long seed) {
        return new DatasetSpec(seed, saleCount, productCount, customerCount);
    }
}
