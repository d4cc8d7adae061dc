package dev.zaffre.plan;

/**
 * The qualified name of a table or view. The catalog, plans and {@link TableSchema#name} use its <i>key</i>: the simple name in the
 * schema {@code public}, and otherwise {@code schema/name}. Neither part may contain a slash.
 */
public record RelationName(String schemaName, String simpleName) {
    public static final String PUBLIC_SCHEMA = "public";

    /** Followed by a random number, it names the schema of one session's temporary relations. */
    public static final String TEMPORARY_SCHEMA_PREFIX = "pg_temp_";

    private static final char SEPARATOR = '/';

    public static RelationName parseKey(String key) {
        int index = key.indexOf(SEPARATOR);
        return index < 0
                ? new RelationName(PUBLIC_SCHEMA, key)
                : new RelationName(key.substring(0, index), key.substring(index + 1));
    }

    /** Returns the name of {@code key} for a message. */
    public static String formatKey(String key) {
        return parseKey(key).toString();
    }

    public static boolean isTemporarySchema(String schemaName) {
        return schemaName.startsWith(TEMPORARY_SCHEMA_PREFIX);
    }

    public String getKey() {
        return isPublic() ? simpleName : schemaName + SEPARATOR + simpleName;
    }

    public boolean isPublic() {
        return schemaName.equalsIgnoreCase(PUBLIC_SCHEMA);
    }

    public boolean isTemporary() {
        return isTemporarySchema(schemaName);
    }

    @Override
    public String toString() {
        return isPublic() || isTemporary() ? simpleName : schemaName + "." + simpleName;
    }
}
