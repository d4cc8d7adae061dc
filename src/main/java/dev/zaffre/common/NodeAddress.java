package dev.zaffre.common;

/** The host and port where a node accepts internal connections. */
public record NodeAddress(String host, int port) {
    /** Parses {@code HOST:PORT}. */
    public static NodeAddress parse(String text) {
        int separatorIndex = text.lastIndexOf(':');
        String port = text.substring(separatorIndex + 1);
        if (separatorIndex < 1 || text.contains("/") || !port.matches("\\d{1,5}") || Integer.parseInt(port) > 65_535) {
            throw new ZaffreException(
                    ErrorCode.INVALID_CONFIGURATION, "Invalid address '" + text + "': expected HOST:PORT");
        }
        return new NodeAddress(text.substring(0, separatorIndex), Integer.parseInt(port));
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
