package dev.zaffre.sql.parser;

import com.google.common.collect.Sets;
import dev.zaffre.common.ErrorCode;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** The functions that SQL can call. The parser checks them, because it takes an unknown aggregate for a scalar function. */
public final class FunctionNames {
    private final Set<String> names;

    public FunctionNames(Set<String> scalarNames) {
        names = Set.copyOf(Sets.union(scalarNames, Sets.union(Operation.AGGREGATE_NAMES, Operation.WINDOW_NAMES)));
    }

    void requireKnown(String name, Position position) {
        if (!names.contains(name)) {
            throw position.createError(
                    ErrorCode.INVALID_SQL,
                    "Unknown function '" + name + "'"
                            + findNearestName(name)
                                    .map("; did you mean '%s'?"::formatted)
                                    .orElse(""));
        }
    }

    /** Returns the function with the smallest edit distance from {@code name}, if that is at most half of its length. */
    private Optional<String> findNearestName(String name) {
        ToIntFunction<String> computeDistance =
                candidate -> LevenshteinDistance.getDefaultInstance().apply(name, candidate);
        return names.stream()
                .filter(candidate ->
                        !candidate.contains(" ") && computeDistance.applyAsInt(candidate) <= name.length() / 2)
                .min(Comparator.comparingInt(computeDistance).thenComparing(Comparator.naturalOrder()));
    }
}
