package dev.zaffre.broadcast.cache;

/**
 * Identifies the content of one section.
 *
 * @param imageId identifies a table version and its key, or one subquery result
 * @param shared whether the image outlives its query
 * @param index the index that the section belongs to, so that sections of different builds never mix
 * @param name {@link #INDEX_NAME}, or a name from {@link #getColumnSectionName}
 */
public record SectionId(String imageId, boolean shared, IndexSummary index, String name, long contentHash, long size) {
    public static final String INDEX_NAME = "index";

    /** What the coordinator knows of an index. */
    public record IndexSummary(long contentHash, int rowCount, boolean uniqueKeys) {}

    public static String getColumnSectionName(String columnName) {
        return "column " + columnName;
    }

    public boolean isIndex() {
        return name.equals(INDEX_NAME);
    }

    @Override
    public String toString() {
        return name + " of broadcast image " + imageId;
    }
}
