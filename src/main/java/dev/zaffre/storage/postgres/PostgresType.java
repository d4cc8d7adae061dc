package dev.zaffre.storage.postgres;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Type;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The PostgreSQL types of results and parameters. */
public enum PostgresType {
    BOOL(16, 1000, 1, "boolean"),
    BYTEA(17, 1001, -1, "bytea"),
    NAME(19, 1003, 64, "name"),
    INT8(20, 1016, 8, "bigint"),
    INT2(21, 1005, 2, "smallint"),
    INT4(23, 1007, 4, "integer"),
    TEXT(25, 1009, -1, "text"),
    OID(26, 1028, 4, "oid"),
    FLOAT4(700, 1021, 4, "real"),
    FLOAT8(701, 1022, 8, "double precision"),
    BPCHAR(1042, 1014, -1, "character"),
    VARCHAR(1043, 1015, -1, "character varying"),
    DATE(1082, 1182, 4, "date"),
    TIMESTAMP(1114, 1115, 8, "timestamp without time zone"),
    TIMESTAMPTZ(1184, 1185, 8, "timestamp with time zone"),
    INTERVAL(1186, 1187, 16, "interval"),
    NUMERIC(1700, 1231, -1, "numeric"),
    UUID(2950, 2951, 16, "uuid"),
    TIME(1083, 1183, 8, "time without time zone"),
    JSON(114, 199, -1, "json"),
    JSONB(3802, 3807, -1, "jsonb");

    private static final Map<Integer, PostgresType> TYPES_BY_OID =
            Maps.uniqueIndex(List.of(values()), PostgresType::getOid);

    private final int oid;
    private final int arrayOid;
    private final int size;
    private final String standardName;

    PostgresType(int oid, int arrayOid, int size, String standardName) {
        this.arrayOid = arrayOid;
        this.oid = oid;
        this.size = size;
        this.standardName = standardName;
    }

    public static Optional<PostgresType> findByOid(int oid) {
        return Optional.ofNullable(TYPES_BY_OID.get(oid));
    }

    public static Optional<PostgresType> findByArrayOid(int arrayOid) {
        return Stream.of(values()).filter(type -> type.arrayOid == arrayOid).findAny();
    }

    /** Returns the OID of {@code type}, which may be an array type. */
    public static int getOid(Type type) {
        return type.isArray() ? from(type).arrayOid : from(type).oid;
    }

    /** Returns -1 for a variable size. */
    public static int getSize(Type type) {
        return type.isArray() ? -1 : from(type).size;
    }

    /** Returns the type of the elements if {@code type} is an array type. */
    public static PostgresType from(Type type) {
        if (type.isArray()) {
            return type.getElementType().equals(Type.UUID) ? UUID : from(type.getElementType());
        }
        return switch (type.kind()) {
            case BOOLEAN -> BOOL;
            case TINYINT, SMALLINT -> INT2;
            case INTEGER -> INT4;
            case BIGINT -> INT8;
            case REAL -> FLOAT4;
            case DOUBLE -> FLOAT8;
            case DECIMAL, NUMERIC -> NUMERIC;
            case TIMESTAMPTZ -> TIMESTAMPTZ;
            case INTERVAL -> INTERVAL;
            case VARCHAR ->
                type.equals(Type.TIME) ? TIME : type.equals(Type.JSON) ? JSON : type.equals(Type.JSONB) ? JSONB : TEXT;
            case VARBINARY -> BYTEA;
            case DATE -> DATE;
            case TIMESTAMP -> TIMESTAMP;
        };
    }

    /** Returns the {@code atttypmod}, which holds the precision and the scale of a numeric. */
    public static int computeModifier(Type type) {
        return type.kind() == Type.Kind.DECIMAL ? (type.precision() << 16) + type.scale() + Integer.BYTES : -1;
    }

    public int getOid() {
        return oid;
    }

    public int getArrayOid() {
        return arrayOid;
    }

    /** Returns -1 for a variable size. */
    public int getSize() {
        return size;
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the planner's type for a parameter of this type. A VARCHAR takes the type of its context. */
    public Type getParameterType() {
        return switch (this) {
            case BOOL -> Type.BOOLEAN;
            case INT2, INT4 -> Type.INTEGER;
            case INT8 -> Type.BIGINT;
            case FLOAT4 -> Type.REAL;
            case FLOAT8 -> Type.DOUBLE;
            case NUMERIC -> Type.decimal(1, 0);
            case BYTEA -> Type.VARBINARY;
            case DATE -> Type.DATE;
            case TIMESTAMP -> Type.TIMESTAMP;
            case TIMESTAMPTZ -> Type.TIMESTAMPTZ;
            case INTERVAL -> Type.INTERVAL;
            case NAME, TEXT, BPCHAR, VARCHAR, OID, UUID, TIME, JSON, JSONB -> Type.VARCHAR;
        };
    }

    public String getStandardName() {
        return standardName;
    }
}
