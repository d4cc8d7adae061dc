package dev.zaffre.bench.data;

import static dev.zaffre.bench.data.GeneratedColumn.ofLong;
import static dev.zaffre.bench.data.GeneratedColumn.ofString;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.DecimalType.createDecimalType;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.TimestampType.TIMESTAMP_MICROS;

import java.util.List;

/** The name and the columns of a table, with those of each retail table. */
public record GeneratedTable(String name, List<GeneratedColumn> columns) {
    static GeneratedTable ofSales(Sales sales) {
        return new GeneratedTable(
                "sales",
                List.of(
                        ofLong("sale_id", BIGINT, sales::getId),
                        ofLong("sale_date", DATE, sales::getEpochDay),
                        ofLong("sale_time", TIMESTAMP_MICROS, sales::getEpochMicros),
                        ofLong("store_id", INTEGER, sales::getStoreId),
                        ofLong("product_id", BIGINT, sales::getProductId),
                        ofLong("customer_id", BIGINT, sales::getCustomerId).withNulls(sales::isCustomerNull),
                        ofString("channel", sales::getChannel),
                        ofLong("quantity", INTEGER, sales::getQuantity),
                        ofLong("unit_price", createDecimalType(10, 2), sales::getUnitPrice),
                        ofLong("amount", createDecimalType(12, 2), sales::getAmount)));
    }

    static GeneratedTable ofProducts(Products products) {
        return new GeneratedTable(
                "product",
                List.of(
                        ofLong("product_id", BIGINT, products::getId),
                        ofString("sku", products::getSku),
                        ofString("product_name", products::getName),
                        ofString("brand", products::getBrand),
                        ofString("category", products::getCategory),
                        ofString("subcategory", products::getSubcategory),
                        ofString("description", products::getDescription),
                        ofLong("unit_cost", createDecimalType(10, 2), products::getUnitCost)));
    }

    static GeneratedTable ofCustomers(Customers customers) {
        return new GeneratedTable(
                "customer_profile",
                List.of(
                        ofLong("customer_id", BIGINT, customers::getId),
                        ofString("segment", customers::getSegment),
                        ofString("loyalty_tier", customers::getLoyaltyTier),
                        ofString("city", customers::getCity),
                        ofLong("birth_year", INTEGER, customers::getBirthYear),
                        ofLong("lifetime_value", createDecimalType(12, 2), customers::getLifetimeValue)));
    }

    static GeneratedTable ofStores(Stores stores) {
        return new GeneratedTable(
                "store",
                List.of(
                        ofLong("store_id", INTEGER, row -> row),
                        ofString("store_name", row -> "store_" + row),
                        ofString("region", stores::getRegion)));
    }
}
