package dev.zaffre.sql.binder;

import dev.zaffre.plan.Expression;
import java.util.Set;

/** A bound value, and what PostgreSQL's type would tell about it beyond its own. */
record TrackedValue(Expression value, Set<Origin> origins) {
    enum Origin {
        /** The instant {@code now()}. */
        CLOCK,
        /** Any other {@code timestamptz}. */
        INSTANT,
        /** Beside INSTANT: {@code column AT TIME ZONE 'UTC'}, which PostgreSQL makes a local time if the column holds instants. */
        COLUMN_AT_UTC,
        /** A date or a {@code timestamp} to which an instant was converted. */
        CONVERTED_INSTANT,
        /** A typed constant without a zone. */
        CONSTANT_TIME,
        /** Any other time without a zone, such as a table's column. */
        LOCAL_TIME,
        /** A DECIMAL quotient or average, which is rounded. */
        QUOTIENT
    }

    /** Returns whether PostgreSQL's type is {@code timestamptz}. */
    boolean isInstant() {
        return origins.contains(Origin.CLOCK) || origins.contains(Origin.INSTANT);
    }

    /** Returns whether the value is a time without a zone, possibly with the clock as its default or bound. */
    boolean isLocalTime() {
        return origins.contains(Origin.LOCAL_TIME)
                && !origins.contains(Origin.INSTANT)
                && !origins.contains(Origin.CONVERTED_INSTANT);
    }

    /** Returns whether a {@code timestamp} parameter is compared with the value by its fields, without a conversion. */
    boolean isColumnAtUtc() {
        return origins.contains(Origin.COLUMN_AT_UTC);
    }

    /** A time without an origin is computed only from untyped literals and parameters. */
    boolean hasOrigin() {
        return !origins.isEmpty();
    }
}
