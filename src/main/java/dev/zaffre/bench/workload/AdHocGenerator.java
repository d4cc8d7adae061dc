package dev.zaffre.bench.workload;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import dev.zaffre.bench.data.Dataset;
import dev.zaffre.bench.data.DatasetSpec;
import dev.zaffre.bench.data.DayRange;
import dev.zaffre.bench.data.Products;
import dev.zaffre.bench.data.RowRange;
import dev.zaffre.bench.data.Sales;
import dev.zaffre.bench.data.Stores;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws ad hoc queries. Every 100th is heavy. The templates take turns in a random order, so that short runs are comparable. Not thread-safe. */
public final class AdHocGenerator {
    private static final int HEAVY_INTERVAL = 100;
    private static final int MAX_DAY_COUNT = 7;
    private static final int BASKET_STORE_COUNT = 5;
    /** Shorter words, such as "a", are in nearly every description. */
    private static final int MIN_WORD_LENGTH = 6;
    /** Below the revenue of the smallest channel for each sale of all channels, which is about 100. */
    private static final int MAX_REVENUE_PER_SALE = 80;

    private final Dataset dataset;
    private final RandomGenerator random;
    private final List<String> ordinaryTemplates = new ArrayList<>();
    private final List<String> heavyTemplates = new ArrayList<>();
    private long queryCount;

    public AdHocGenerator(DatasetSpec spec, RandomGenerator random) {
        dataset = Dataset.create(spec);
        this.random = random;
    }

    public AdHocQuery drawQuery() {
        return queryCount++ % HEAVY_INTERVAL == HEAVY_INTERVAL / 2
                ? drawQuery(takeTemplate(heavyTemplates, AdHocQuery.HEAVY_TEMPLATES.keySet()))
                : drawQuery(takeTemplate(ordinaryTemplates, AdHocQuery.ORDINARY_TEMPLATES.keySet()));
    }

    public AdHocQuery drawQuery(String template) {
        int maxDayCount = AdHocQuery.HEAVY_TEMPLATES.containsKey(template) ? 1 : random.nextInt(1, MAX_DAY_COUNT + 1);
        DayRange days = QueryGenerator.drawDays(dataset.spec().getWholeDays(), maxDayCount, random);
        RowRange rows = dataset.sales().getRows(days.start());
        Map<String, Object> values = new TreeMap<>();
        values.put("store", drawStoreId());
        values.put(
                "stores",
                Stream.generate(this::drawStoreId)
                        .limit(BASKET_STORE_COUNT)
                        .map(String::valueOf)
                        .collect(joining(", ")));
        values.put("region", random.nextInt(Stores.REGION_COUNT));
        values.put("other_region", random.nextInt(Stores.REGION_COUNT));
        values.put("category", random.nextInt(Products.CATEGORY_COUNT));
        values.put("subcategory", random.nextInt(Products.SUBCATEGORY_COUNT));
        values.put("brand", random.nextInt(Products.BRAND_COUNT));
        values.put("channel", drawElement(Sales.CHANNELS));
        values.put("markup", "1." + random.nextInt(12, 20));
        values.put(
                "name",
                (drawElement(Products.listMaterials()) + " " + drawElement(Products.listNouns()))
                        .toUpperCase(Locale.ROOT));
        List<String> words = Products.listDescriptionWords().stream()
                .filter(word -> word.length() >= MIN_WORD_LENGTH)
                .toList();
        for (String name : List.of("word", "other_word", "excluded_word")) {
            values.put(name, drawElement(words));
        }
        values.put("customer", dataset.sales().getCustomerId(drawRow(rows)));
        values.put("other_customer", dataset.sales().getCustomerId(drawRow(rows)));
        values.put("sale", dataset.sales().getId(drawRow(rows)));
        values.put("revenue", rows.getRowCount() * random.nextInt(1, MAX_REVENUE_PER_SALE));
        values.keySet().removeIf(name -> !AdHocQuery.getTemplateText(template).contains("{" + name + "}"));
        return new AdHocQuery(
                template, days.start(), days.getDayCount(), Map.copyOf(Maps.transformValues(values, String::valueOf)));
    }

    private String takeTemplate(List<String> remaining, Set<String> all) {
        if (remaining.isEmpty()) {
            remaining.addAll(all);
            Collections.shuffle(remaining, random);
        }
        return remaining.removeLast();
    }

    private int drawStoreId() {
        return Stores.selectStoreId(random.nextDouble());
    }

    private long drawRow(RowRange rows) {
        return rows.start() + random.nextLong(Math.max(1, rows.getRowCount()));
    }

    private String drawElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
