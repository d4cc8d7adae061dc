package dev.zaffre.protocol.postgres;

import dev.zaffre.columnar.Type;
import dev.zaffre.storage.postgres.PostgresType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A parameter whose {@code value} does not imply the {@code type} that the client has declared: text, or an array without other values. */
record DeclaredValue(Type type, @Nullable Object value) {
    /** Returns {@code value} itself if it implies its type, or if {@code oid} denotes none. */
    static @Nullable Object wrapValue(int oid, @Nullable Object value) {
        PostgresType scalarType = PostgresType.findByOid(oid).orElse(null);
        PostgresType declared = scalarType != null
                ? scalarType
                : PostgresType.findByArrayOid(oid).orElse(null);
        if (declared == null || declared == PostgresType.OID) {
            return value;
        }
        Type type = switch (declared) {
            case UUID -> Type.UUID;
            case TIME -> Type.TIME;
            case JSON -> Type.JSON;
            case JSONB -> Type.JSONB;
            default -> declared.getParameterType();
        };
        boolean lacksType = declared.getParameterType().equals(Type.VARCHAR)
                || value == null
                || (value instanceof List<?> elements && elements.stream().allMatch(Objects::isNull));
        return lacksType ? new DeclaredValue(scalarType == null ? type.toArrayType() : type, value) : value;
    }

    static @Nullable Object unwrapValue(@Nullable Object value) {
        return value instanceof DeclaredValue declared ? declared.value() : value;
    }
}
