package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.SqlErrors.createInvalidError;

import com.google.common.collect.Sets;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.function.FunctionBinder;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Classifies function calls by their names. */
public final class FunctionNames {
    static final String GROUPING = "grouping";

    /** The functions that require OVER. */
    static final Set<String> WINDOW_NAMES =
            Set.of("row_number rank dense_rank percent_rank cume_dist ntile lag lead first_value last_value nth_value"
                    .split(" "));

    /** The aggregates that cannot have OVER. */
    static final Set<String> GROUP_ONLY_NAMES = Set.copyOf(Sets.union(
            Sets.union(OrderedAggregates.NAMES, CollectingAggregates.NAMES),
            Set.of(GROUPING, "approx_distinct", "approx_count_distinct")));

    private FunctionNames() {}

    /** Returns the name in lower case, without the schema of the built-in functions. */
    static String getName(FunctionCall call) {
        QualifiedName name = call.name();
        boolean isBuiltIn = name.findQualifier() == null || "pg_catalog".equals(name.findQualifier());
        return (isBuiltIn ? name.getSimpleName() : name.toString()).toLowerCase(Locale.ROOT);
    }

    /** Returns whether {@code call} aggregates a group, as opposed to a window's frame. */
    public static boolean isAggregate(FunctionCall call) {
        String name = getName(call);
        return call.window() == null && (FunctionBinder.isAggregate(name) || GROUP_ONLY_NAMES.contains(name));
    }

    static boolean hasAggregateClause(FunctionCall call) {
        return call.isDistinct()
                || call.filter() != null
                || call.ignoresNulls()
                || !call.orderBy().isEmpty()
                || !call.withinGroup().isEmpty();
    }

    /** Throws INVALID_SQL unless some kind of function has the name of {@code call}. */
    static void requireKnown(FunctionCall call) {
        String name = getName(call);
        if (FunctionBinder.isFunction(name) || FunctionBinder.isAggregate(name)) {
            return;
        }
        Set<String> names = Sets.union(Sets.union(WINDOW_NAMES, GROUP_ONLY_NAMES), FunctionBinder.listNames());
        if (!names.contains(name)) {
            throw createInvalidError(
                    call.position(),
                    "Unknown function '" + name + "'"
                            + findNearestName(name, names)
                                    .map("; did you mean '%s'?"::formatted)
                                    .orElse(""));
        }
    }

    /** Returns the one of {@code names} with the smallest edit distance from {@code name}, if that is at most half of its length. */
    private static Optional<String> findNearestName(String name, Set<String> names) {
        ToIntFunction<String> computeDistance =
                candidate -> LevenshteinDistance.getDefaultInstance().apply(name, candidate);
        return names.stream()
                .filter(candidate -> computeDistance.applyAsInt(candidate) <= name.length() / 2)
                .min(Comparator.comparingInt(computeDistance).thenComparing(Comparator.naturalOrder()));
    }
}
