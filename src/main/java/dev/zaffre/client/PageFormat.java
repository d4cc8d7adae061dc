package dev.zaffre.client;

/** The encodings of a page. */
public enum PageFormat {
    JSON("application/json"),
    ARROW("application/vnd.apache.arrow.stream");

    private final String mediaType;

    PageFormat(String mediaType) {
        this.mediaType = mediaType;
    }

    String getMediaType() {
        return mediaType;
    }
}
