package dev.zaffre.sql.binder;

import com.google.common.collect.Sets;
import dev.zaffre.plan.Expression;
import java.util.Set;

/** A bound value, and what PostgreSQL's type would tell about it beyond its own. */
record TrackedValue(Expression value, Set<Origin> origins) {
    /** The origins that every cast removes. */
    static final Set<Origin> TYPE_ORIGINS = Set.of(Origin.ZONED_DATE, Origin.WIDENED_INTEGER, Origin.WIDENED_BIGINT);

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
        /** Beside another origin: a truncated DATE or a series of dates. It is a {@code timestamptz} only for AT TIME ZONE. */
        ZONED_DATE,
        /** A BIGINT that is an {@code integer} in PostgreSQL. */
        WIDENED_INTEGER,
        /** A DECIMAL that is a {@code bigint} in PostgreSQL. */
        WIDENED_BIGINT,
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

    boolean isConstantTime() {
        return Sets.difference(origins, Set.of(Origin.ZONED_DATE)).equals(Set.of(Origin.CONSTANT_TIME));
    }

    /** Returns whether {@code other}, which has the same value, also has the same type in PostgreSQL. */
    boolean hasSameType(TrackedValue other) {
        return isInstant() == other.isInstant()
                && TYPE_ORIGINS.stream().allMatch(origin -> origins.contains(origin) == other.origins.contains(origin));
    }

    /** A time without an origin is computed only from untyped literals and parameters. */
    boolean hasOrigin() {
        return !origins.isEmpty();
    }
}
