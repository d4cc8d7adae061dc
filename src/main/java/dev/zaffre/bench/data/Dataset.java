package dev.zaffre.bench.data;

/** The four retail tables as row functions, which the generator writes and the oracle evaluates. */
public record Dataset(DatasetSpec spec, Sales sales, Products products, Customers customers, Stores stores) {
    public static Dataset create(DatasetSpec spec) {
        return create(spec, DatasetRevision.NONE);
    }

    public static Dataset create(DatasetSpec spec, DatasetRevision revision) {
        Customers customers = new Customers(spec.seed());
        Sales sales = new Sales(spec, revision, new Products(spec.seed(), DatasetRevision.NONE), customers);
        return new Dataset(spec, sales, new Products(spec.seed(), revision), customers, new Stores(spec.seed()));
    }
}
