package dev.zaffre.sql.logical;

import dev.zaffre.plan.Expression;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.RuntimeFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys of a {@link Relation.RuntimeFilter}. The nodes that have the same instance share one filter. */
public final class KeySource {
    /** How the keys are obtained. */
    public enum Kind {
        /** The rows are a filtered dimension, whose shared image is probed. That needs no stage, and workers cache its results. */
        SHARED_IMAGE,
        /** A subquery evaluates the rows, which cannot fail and are the same each time. */
        SUBQUERY,
        /** The rows are the right side of the filter's join, and are read from its image. A join without one gets no filter. */
        BUILD_SIDE,
        /** The rows are the left side of the filter's join, which evaluates them once, into a snapshot. */
        PROBE_SIDE
    }

    private final Kind kind;
    private final Relation rows;
    private final List<Expression> keys;
    private final @Nullable Relation storedSide;
    private final boolean isDroppable;

    public KeySource(
            Kind kind, Relation rows, List<Expression> keys, @Nullable Relation storedSide, boolean isDroppable) {
        this.storedSide = storedSide;
        this.kind = kind;
        this.rows = rows;
        this.keys = keys;
        this.isDroppable = isDroppable;
    }

    /** Returns whether a filter of the right side of {@code join} reads the rows of its left side. */
    @SuppressWarnings("ReferenceEquality") // An equal relation may give other rows.
    public static boolean storesProbeSide(Join join) {
        return Relations.containsNode(
                join.right(),
                node -> node instanceof RuntimeFilter filter
                        && filter.source().getKind() == Kind.PROBE_SIDE
                        && filter.source().getRows() == join.left());
    }

    public Kind getKind() {
        return kind;
    }

    public Relation getRows() {
        return rows;
    }

    public List<Expression> getKeys() {
        return keys;
    }

    /** Returns the input of the filter's join whose image, if it has one, stands in for the rows. */
    public @Nullable Relation getStoredSide() {
        return storedSide;
    }

    /** Returns whether the filter may remove only some rows of a key that it lacks. */
    public boolean isDroppable() {
        return isDroppable;
    }
}
