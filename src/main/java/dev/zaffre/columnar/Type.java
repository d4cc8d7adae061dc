package dev.zaffre.columnar;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.Map;

/** A SQL type. Every type is nullable. {@code precision} and {@code scale} are 0 except for DECIMAL and the variants below. */
public record Type(Kind kind, int precision, int scale) {
    public static final int MAX_PRECISION = 38;
    /** The largest precision whose unscaled values use {@link Layout#LONG}. */
    public static final int MAX_LONG_PRECISION = 18;

    public static final Type BOOLEAN = of(Kind.BOOLEAN);
    public static final Type TINYINT = of(Kind.TINYINT);
    public static final Type SMALLINT = of(Kind.SMALLINT);
    public static final Type INTEGER = of(Kind.INTEGER);
    public static final Type BIGINT = of(Kind.BIGINT);
    public static final Type REAL = of(Kind.REAL);
    public static final Type DOUBLE = of(Kind.DOUBLE);
    public static final Type VARCHAR = of(Kind.VARCHAR);
    public static final Type VARBINARY = of(Kind.VARBINARY);
    public static final Type DATE = of(Kind.DATE);
    public static final Type TIMESTAMP = of(Kind.TIMESTAMP);
    public static final Type TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
    public static final Type INTERVAL = of(Kind.INTERVAL);
    public static final Type NUMERIC = of(Kind.NUMERIC);

    /** A VARBINARY of 16 bytes that differs from others only in its casts to and from text. */
    public static final Type UUID = new Type(Kind.VARBINARY, 16, 0);

    /** The variants of VARCHAR below hold PostgreSQL's text of a value, so that storage and operators need no more layouts. */
    public static final Type TIME = new Type(Kind.VARCHAR, 1, 0);

    /** Any valid JSON text. */
    public static final Type JSON = new Type(Kind.VARCHAR, 2, 0);

    /** JSON with sorted, unique keys and uniform spacing. */
    public static final Type JSONB = new Type(Kind.VARCHAR, 3, 0);

    /** The variants of INTEGER that are OIDs with a name as their text. They exist only inside a statement. */
    public static final Map<String, Type> OID_ALIASES = Map.of(
            "regclass",
            new Type(Kind.INTEGER, 1, 0),
            "regnamespace",
            new Type(Kind.INTEGER, 2, 0),
            "regproc",
            new Type(Kind.INTEGER, 3, 0),
            "regrole",
            new Type(Kind.INTEGER, 4, 0),
            "regtype",
            new Type(Kind.INTEGER, 5, 0));

    /** The bytes of an array's {@code precision} are this flag and the kind, precision and scale of its elements. */
    private static final int ARRAY_FLAG = 1 << 24;

    /** The type families. Their order is part of the stored format. */
    public enum Kind {
        /** 0 or 1. */
        BOOLEAN(Layout.LONG),
        TINYINT(Layout.LONG),
        SMALLINT(Layout.LONG),
        INTEGER(Layout.LONG),
        BIGINT(Layout.LONG),
        /** A double that is exactly representable as a float. */
        REAL(Layout.DOUBLE),
        DOUBLE(Layout.DOUBLE),
        /** The unscaled value. */
        DECIMAL(Layout.LONG),
        /** UTF-8 bytes. */
        VARCHAR(Layout.STRING),
        VARBINARY(Layout.STRING),
        /** Days since 1970-01-01. */
        DATE(Layout.LONG),
        /** Microseconds since 1970-01-01T00:00, without a time zone. */
        TIMESTAMP(Layout.LONG),
        /** Microseconds since 1970-01-01T00:00 in UTC. */
        TIMESTAMPTZ(Layout.LONG),
        /** See {@link Interval}. */
        INTERVAL(Layout.INT128),
        /** A decimal number without a fixed scale; see {@link Numeric}. */
        NUMERIC(Layout.INT128);

        /** That of every type of this kind, except a wide DECIMAL. */
        private final Layout layout;

        Kind(Layout layout) {
            this.layout = layout;
        }
    }

    public Type {
        if (kind == Kind.DECIMAL && (precision < 1 || precision > MAX_PRECISION || scale < 0 || scale > precision)) {
            throw new IllegalArgumentException("Invalid type DECIMAL(" + precision + "," + scale + ")");
        }
    }

    public static Type decimal(int precision, int scale) {
        return new Type(Kind.DECIMAL, precision, scale);
    }

    /** Returns the type of the arrays of one dimension whose elements have this type. */
    @SuppressWarnings("EnumOrdinal")
    public Type toArrayType() {
        if (isArray()) {
            throw new ZaffreException(ErrorCode.UNSUPPORTED, "Arrays of several dimensions are not supported");
        }
        return new Type(Kind.VARCHAR, ARRAY_FLAG | kind.ordinal() << 16 | precision << 8 | scale, 0);
    }

    public boolean isArray() {
        return precision >= ARRAY_FLAG;
    }

    @SuppressWarnings("EnumOrdinal")
    public Type getElementType() {
        return new Type(Kind.values()[precision >> 16 & 0xff], precision >> 8 & 0xff, precision & 0xff);
    }

    public boolean isOidAlias() {
        return kind == Kind.INTEGER && precision > 0;
    }

    public boolean isJson() {
        return equals(JSON) || equals(JSONB);
    }

    private static Type of(Kind kind) {
        return new Type(kind, 0, 0);
    }

    /** Kernels call this for each row, and a switch would be too long for the JIT compiler to inline. */
    public Layout getLayout() {
        return kind == Kind.DECIMAL && precision > MAX_LONG_PRECISION ? Layout.INT128 : kind.layout;
    }

    public boolean isInteger() {
        return kind == Kind.TINYINT || kind == Kind.SMALLINT || kind == Kind.INTEGER || kind == Kind.BIGINT;
    }

    /** Returns whether the stored values are unscaled integers, which those of NUMERIC are not. */
    public boolean isExactNumeric() {
        return isInteger() || kind == Kind.DECIMAL;
    }

    /** Returns the name of the type as the target of a cast. */
    public String getCastName() {
        return isArray() ? getElementType().getCastName() + "[]" : equals(UUID) ? "UUID" : toString();
    }

    /** Returns the SQL spelling. */
    @Override
    public String toString() {
        if (kind == Kind.VARCHAR && precision > 0) {
            return isArray() ? getCastName() : equals(TIME) ? "TIME" : equals(JSON) ? "JSON" : "JSONB";
        }
        return kind == Kind.DECIMAL ? "DECIMAL(" + precision + "," + scale + ")" : kind.name();
    }
}
