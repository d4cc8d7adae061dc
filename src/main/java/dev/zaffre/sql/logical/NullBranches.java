package dev.zaffre.sql.logical;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.ScalarFunction;
import java.util.List;
import java.util.function.Predicate;

/**
 * Replaces {@code CASE WHEN value IS NULL THEN ... ELSE FALSE END} with FALSE where an enclosing test decides the result for NULL. For
 * IN with a lookup table, that branch searches the store.
 */
final class NullBranches {
    private NullBranches() {}

    /** {@code isTested} accepts the values for whose NULL the results of {@code conditions} are ignored. */
    static List<Expression> removeBranches(List<Expression> conditions, Predicate<Expression> isTested) {
        return conditions.stream()
                .map(condition -> condition instanceof Call call ? removeBranches(call, isTested) : condition)
                .toList();
    }

    private static Expression removeBranches(Call call, Predicate<Expression> isTested) {
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case AND, OR, NOT -> {
                List<Expression> pruned = removeBranches(arguments, isTested);
                yield pruned.equals(arguments) ? call : Scalars.call(call.function(), call.type(), pruned);
            }
            case CASE ->
                arguments.size() == 3
                                && arguments.getLast().equals(Scalars.FALSE)
                                && arguments.getFirst() instanceof Call condition
                                && condition.function() == ScalarFunction.IS_NULL
                                && isTested.test(condition.arguments().getFirst())
                        ? Scalars.FALSE
                        : call;
            default -> call;
        };
    }
}
