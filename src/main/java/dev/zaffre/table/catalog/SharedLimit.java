package dev.zaffre.table.catalog;

/** A limit that commits of different entries share; see {@link CatalogUpdate#requireLimit}. */
public interface SharedLimit {
    /** Throws if the growth from {@code base} to {@code result}, added to {@code latest}, would exceed the limit. */
    void requireCapacity(TableSet base, TableSet result, TableSet latest);
}
