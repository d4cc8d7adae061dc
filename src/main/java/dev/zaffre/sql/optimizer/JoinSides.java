package dev.zaffre.sql.optimizer;

import dev.zaffre.plan.Expression;
import dev.zaffre.sql.logical.JoinKey;
import dev.zaffre.sql.logical.Relation.Join;
import dev.zaffre.sql.logical.Relation.JoinKind;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.logical.Scalars;
import dev.zaffre.sql.logical.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Values of the rows of a join, over its left input and over the right rows that match them. A side that lacks one has none. */
record JoinSides(List<Expression> leftKeys, List<Expression> rightKeys) {
    /** {@code join} must not preserve its right side. A right column of an outer join is on neither side, because it may be NULL. */
    static JoinSides traceKeys(Join join, List<Expression> keys) {
        BitSet rightIds = join.kind().emitsRightColumns() ? Relations.findOutputs(join.right()) : new BitSet();
        BitSet leftIds = Relations.subtract(Relations.findOutputs(join.left()), rightIds);
        List<JoinKey> equalities = JoinKey.list(join).stream()
                .filter(key -> !key.nullSafe()
                        && join.kind() != JoinKind.NULL_AWARE_MARK
                        && Types.haveSameEncoding(key.left().type(), key.right().type())
                        && FilterSources.isTotal(key.left())
                        && FilterSources.isTotal(key.right()))
                .toList();
        boolean isInner = join.kind() == JoinKind.INNER;
        return new JoinSides(
                mapKeys(
                        keys,
                        key -> Scalars.readsOnly(key, leftIds),
                        isInner ? equalities.stream().map(JoinKey::swapSides).toList() : List.of()),
                mapKeys(keys, key -> isInner && Scalars.readsOnly(key, rightIds), equalities));
    }

    /** Replaces each key that is not available by the right side of one of {@code equalities}. */
    private static List<Expression> mapKeys(
            List<Expression> keys, Predicate<Expression> isAvailable, List<JoinKey> equalities) {
        List<Expression> mapped = new ArrayList<>();
        for (Expression key : keys) {
            Expression value = isAvailable.test(key)
                    ? key
                    : equalities.stream()
                            .filter(equality -> equality.left().equals(key))
                            .map(JoinKey::right)
                            .findFirst()
                            .orElse(null);
            if (value == null) {
                return List.of();
            }
            mapped.add(value);
        }
        return mapped;
    }
}
