package dev.zaffre.bench.data;

/** The four retail tables as row functions, which the generator writes and the oracle evaluates. */
public record Dataset(DatasetSpec spec, Sales sales, Products products, Customers customers, Stores stores) {
    public static Dataset create(DatasetSpec spec) {
        Products products = new Products(spec.seed());
        Customers customers = new Customers(spec.seed());
        return new Dataset(spec, new Sales(spec, products, customers), products, customers, new Stores(spec.seed()));
    }
}
