package dev.zaffre.bench.check;

import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.RowFilter;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.data.SparseKeys;
import dev.zaffre.bench.workload.AdHocQuery;
import java.util.List;
import java.util.stream.LongStream;

/** Answers one ad hoc query from a list of the sales of its days that pass the most selective of its conditions. */
final class AdHocOracle {
    /** Bounds the heap, at about 200 bytes for each sale. */
    private static final long MAX_SALE_COUNT = 8_000_000;

    private final Dataset dataset;
    private final AdHocQuery query;
    private final RowFilter filter;

    AdHocOracle(Dataset dataset, AdHocQuery query) {
        this.dataset = dataset;
        this.query = query;
        filter = createFilter();
    }

    boolean isTooLarge() {
        return dataset.sales().countRows(query.getDays()) * filter.getSelectivity() > MAX_SALE_COUNT;
    }

    Evaluation<LongStream> scanSales() {
        return Evaluation.selectRows(dataset.sales(), query.getDays(), filter, _ -> true)
                .map(rows -> {
                    List<Sale> sales = rows.mapToObj(row -> Sale.create(dataset.sales(), row))
                            .toList();
                    List<Row> result = AdHocQuery.HEAVY_TEMPLATES.containsKey(query.template())
                            ? new HeavyResults(query, sales).computeRows()
                            : new OrdinaryResults(dataset, query, sales).computeRows();
                    return result.stream()
                            .mapToLong(row -> RowHash.hashRow(row.values().toArray()));
                });
    }

    /** The first of these parameters that a template has is in a condition on all of its sales. */
    private RowFilter createFilter() {
        Sales sales = dataset.sales();
        if (query.hasParameter("store") || query.hasParameter("stores")) {
            List<String> storeIds = List.of(query.getText(query.hasParameter("store") ? "store" : "stores")
                    .split(", ", -1));
            return sales.createStoreFilter(store -> storeIds.contains(Integer.toString(store)));
        }
        if (query.hasParameter("region")) {
            long first = query.getNumber("region");
            long second = query.hasParameter("other_region") ? query.getNumber("other_region") : first;
            return sales.createStoreFilter(store ->
                    List.of(first, second).contains((long) dataset.stores().getRegionNumber(store)));
        }
        if (query.hasParameter("category")) {
            long category = query.getNumber("category");
            return sales.createProductFilter(product -> dataset.products().getCategoryNumber(product) == category);
        }
        if (query.hasParameter("subcategory")) {
            long subcategory = query.getNumber("subcategory");
            return sales.createProductFilter(
                    product -> dataset.products().getSubcategoryNumber(product) == subcategory);
        }
        if (query.hasParameter("customer") && !query.hasParameter("other_customer")) {
            long customerRow = query.getNumber("customer") / SparseKeys.STRIDE;
            return sales.createCustomerFilter(customer -> customer == customerRow);
        }
        return RowFilter.ALL;
    }
}
