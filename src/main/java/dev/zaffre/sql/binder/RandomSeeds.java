package dev.zaffre.sql.binder;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.logical.Relations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The seeds of the calls of {@code random} in one statement. */
final class RandomSeeds {
    /** In a correlated subquery, a random value of the outer row, from which each call of {@code random} derives its own. */
    private @Nullable Expression outerRowSeed;

    /** The latest column of each seed. A repeated expression, such as an alias in HAVING, reads it again. */
    final Map<Long, ColumnReference> columnsBySeed = new HashMap<>();

    /** The positions of the references to the views that are being bound, from the outermost one. */
    private final List<Position> referencePositions = new ArrayList<>();

    private final Map<List<Position>, Long> seedsByPath = new HashMap<>();
    private int drawCount;

    /** Returns the seed of the call at {@code position}, which is the same for each copy of a WITH query. */
    long drawSeed(Position position) {
        drawCount++;
        return seedsByPath.computeIfAbsent(
                Relations.concatenate(referencePositions, List.of(position)),
                _ -> ThreadLocalRandom.current().nextLong());
    }

    /** Runs {@code binding} for the relation at {@code position}. Each reference to a view draws its own values. */
    <T> T bindReference(Position position, Supplier<T> binding) {
        referencePositions.add(position);
        try {
            return binding.get();
        } finally {
            referencePositions.removeLast();
        }
    }

    @Nullable
    Expression getOuterRowSeed() {
        return outerRowSeed;
    }

    <T> T withOuterRowSeed(@Nullable Expression seed, Supplier<T> binding) {
        Expression enclosingSeed = outerRowSeed;
        outerRowSeed = seed;
        try {
            return binding.get();
        } finally {
            outerRowSeed = enclosingSeed;
        }
    }

    int getDrawCount() {
        return drawCount;
    }
}
