package dev.zaffre.storage.object;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text of {@link StoredObject#location}s. */
public final class Locations {
    private static final Pattern URL = Pattern.compile("(?s)([a-zA-Z][a-zA-Z0-9+.-]*):/.*");
    private static final Pattern S3_URL = Pattern.compile("(?si)s3[an]?://([a-z0-9][a-z0-9._-]*)(/.*)?");
    private static final String S3_PREFIX = "s3://";

    private Locations() {}

    public static boolean isUrl(String text) {
        return URL.matcher(text).matches();
    }

    public static boolean isS3(String location) {
        return location.startsWith(S3_PREFIX);
    }

    /** Returns the location that a user or a table's metadata names. An error never quotes a URL, which may have credentials. */
    public static String parseLocation(String text) {
        Matcher url = URL.matcher(text);
        if (!url.matches()) {
            return Path.of(text).toAbsolutePath().toString();
        }
        String scheme = url.group(1).toLowerCase(Locale.ROOT);
        if (scheme.equals("file")) {
            return text.replaceFirst("(?i)file:/+", "/");
        }
        if (!scheme.matches("s3[an]?")) {
            throw new ZaffreException(
                    ErrorCode.UNSUPPORTED,
                    "The URL scheme " + scheme + " is not supported; expected s3://BUCKET/PREFIX");
        }
        Matcher s3 = S3_URL.matcher(text);
        if (!s3.matches()) {
            throw new ZaffreException(
                    ErrorCode.INVALID_REQUEST,
                    "Invalid S3 URL: expected s3://BUCKET/PREFIX, without credentials or a port."
                            + " The nodes take those from their environment and from s3.endpoint");
        }
        return S3_PREFIX + s3.group(1) + requireNonNullElse(s3.group(2), "/");
    }

    /** Like {@link #parseLocation}, but returns the URL of an unsupported store as it is. */
    public static String normalizeLocation(String text) {
        return isUrl(text) && !text.matches("(?si)(file|s3[an]?):.*") ? text : parseLocation(text);
    }

    public static String resolvePath(String directory, String relativePath) {
        return directory + (directory.endsWith("/") ? "" : "/") + relativePath;
    }

    /** The inverse of {@link #resolvePath}. */
    public static String getRelativePath(String directory, String location) {
        return location.substring(resolvePath(directory, "").length());
    }

    public static String getFileName(String location) {
        return location.substring(location.lastIndexOf('/') + 1);
    }

    /** Returns the directory of {@code location}, with its final slash. */
    public static String getDirectory(String location) {
        return location.substring(0, location.lastIndexOf('/') + 1);
    }

    static String getBucket(String location) {
        return location.substring(S3_PREFIX.length(), (location + "/").indexOf('/', S3_PREFIX.length()));
    }

    public static String getKey(String location) {
        return location.substring(Math.min(
                location.length(), S3_PREFIX.length() + getBucket(location).length() + 1));
    }

    static ZaffreException createChangeError(String location) {
        return new ZaffreException(ErrorCode.DATA_CORRUPT, location + " was changed or deleted while it was read");
    }
}
