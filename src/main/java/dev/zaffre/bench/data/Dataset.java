package dev.zaffre.bench.data;

/** The four retail tables as row functions, which the generator writes and the oracle evaluates. */
public record Dataset(DatasetSpec spec, Sales sales, Products products, Customers customers, Stores stores) {
    public static Dataset create(DatasetSpec spec) {
        return create(spec, DatasetRevision.NONE);
    }

    public static Dataset create(DatasetSpec spec, DatasetRevision revision) {
        return create(spec, revision, SaleChanges.NONE);
    }

    public static Dataset create(DatasetSpec spec, LiveState state) {
        return create(spec, DatasetRevision.NONE, SaleChanges.create(create(spec), state));
    }

    private static Dataset create(DatasetSpec spec, DatasetRevision revision, SaleChanges changes) {
        Customers customers = new Customers(spec.seed());
        Sales sales =
                new Sales(spec, revision, changes, new Products(spec, DatasetRevision.NONE, LiveState.NONE), customers);
        return new Dataset(
                spec, sales, new Products(spec, revision, changes.state()), customers, new Stores(spec.seed()));
    }
}
