package dev.zaffre.client;

/** The encodings of a page. */
public enum PageFormat {
    JSON("application/json"),
    ARROW("application/vnd.apache.arrow.stream"),
    /** With LF line endings. Only the page at offset 0 has the column names. */
    CSV("text/csv; newline=lf");

    private final String mediaType;

    PageFormat(String mediaType) {
        this.mediaType = mediaType;
    }

    String getMediaType() {
        return mediaType;
    }
}
