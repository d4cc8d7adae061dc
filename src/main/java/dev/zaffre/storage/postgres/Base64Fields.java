package dev.zaffre.storage.postgres;

import java.util.regex.Pattern;

/** The CSV results of queries have bytes in Base64, which the cast of SQL would take for the bytes themselves. */
public final class Base64Fields {
    private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]++={0,2}");

    /** Also valid as Base64, but far more likely to be hexadecimal. */
    private static final Pattern DIGEST = Pattern.compile("\\p{XDigit}{16,}+");

    private Base64Fields() {}

    public static boolean isBase64(String field) {
        return field.length() % 4 == 0
                && BASE64.matcher(field).matches()
                && !DIGEST.matcher(field).matches();
    }

    /** Returns why COPY refuses a padded field of the column {@code columnName}. */
    public static String describeAmbiguity(String columnName) {
        return "the value of column %s may be Base64, which `table append` decodes, or the bytes of that text. Write \\x and hexadecimal digits"
                .formatted(columnName);
    }
}
