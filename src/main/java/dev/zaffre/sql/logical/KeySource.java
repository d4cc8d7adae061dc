package dev.zaffre.sql.logical;

import dev.zaffre.plan.Expression;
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
        BUILD_SIDE
    }

    private final Kind kind;
    private final Relation rows;
    private final List<Expression> keys;
    private final @Nullable Relation buildSide;
    private final boolean isDroppable;

    public KeySource(
            Kind kind, Relation rows, List<Expression> keys, @Nullable Relation buildSide, boolean isDroppable) {
        this.buildSide = buildSide;
        this.kind = kind;
        this.rows = rows;
        this.keys = keys;
        this.isDroppable = isDroppable;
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

    /** Returns the right side of the filter's join, if a private image of it may stand in for the rows. */
    public @Nullable Relation getBuildSide() {
        return buildSide;
    }

    /** Returns whether the filter may remove only some rows of a key that it lacks. */
    public boolean isDroppable() {
        return isDroppable;
    }
}
