package dev.zaffre.sql.logical;

import static dev.zaffre.plan.Expressions.splitConjuncts;
import static dev.zaffre.sql.logical.Relations.concatenate;
import static dev.zaffre.sql.logical.Scalars.FALSE;
import static dev.zaffre.sql.logical.Scalars.TRUE;
import static dev.zaffre.sql.logical.Scalars.and;
import static dev.zaffre.sql.logical.Scalars.createPredicate;
import static dev.zaffre.sql.logical.Scalars.isCall;
import static dev.zaffre.sql.logical.Scalars.isNull;
import static dev.zaffre.sql.logical.Scalars.or;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.execution.expression.ConstantFolder;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.Expressions;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.ScalarFunction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Simplifies a call whose arguments are simplified, with identities that hold in three-valued logic. */
final class Simplifier {
    private Simplifier() {}

    static Expression simplify(Call call) {
        PlanningBudget.chargeNode(call.arguments().size());
        if (Scalars.listStrictArguments(call).stream().anyMatch(Scalars::isNull)) {
            return new Literal(call.type(), null);
        }
        return switch (call.function()) {
            case AND -> simplifyConnective(call, TRUE, FALSE);
            case OR -> simplifyConnective(call, FALSE, TRUE);
            case CASE -> simplifyCase(call);
            case COALESCE -> simplifyCoalesce(call);
            case APPLY -> Expressions.findColumns(call).isEmpty() ? fold(call) : call;
            default ->
                call.arguments().stream().allMatch(Literal.class::isInstance) ? fold(call) : simplifyOperator(call);
        };
    }

    private static Expression simplifyOperator(Call call) {
        if (call.function() == ScalarFunction.NOT && call.arguments().getFirst() instanceof Call operand) {
            return negate(operand);
        }
        return call.function().isComparison() ? Comparisons.normalize(removeIntegerCasts(call)) : call;
    }

    /** Exact numbers compare without a common type, and statistics and join keys need the column itself. */
    private static Call removeIntegerCasts(Call comparison) {
        List<Expression> operands = comparison.arguments();
        return new Call(
                comparison.function(),
                List.of(removeIntegerCast(operands.getFirst()), removeIntegerCast(operands.getLast())),
                comparison.type());
    }

    private static Expression removeIntegerCast(Expression value) {
        return value instanceof Call(ScalarFunction function, List<Expression> arguments, Type type)
                        && function == ScalarFunction.CAST
                        && type.isInteger()
                        && arguments.getFirst().type().isInteger()
                        && Types.isWidening(arguments.getFirst().type(), type)
                ? arguments.getFirst()
                : value;
    }

    /** Evaluates a constant call. One that fails stays, so that it fails only if a row evaluates it. */
    private static Expression fold(Call call) {
        try {
            return ConstantFolder.evaluate(call);
        } catch (ZaffreException _) {
            // This throws if the cause was a cancellation or the budget.
            PlanningBudget.chargeBytes(0);
            return call;
        }
    }

    private static Expression negate(Call operand) {
        List<Expression> arguments = operand.arguments();
        return switch (operand.function()) {
            case NOT -> arguments.getFirst();
            case AND -> or(arguments.stream().map(Scalars::not).toList());
            case OR -> and(arguments.stream().map(Scalars::not).toList());
            case IS_NULL -> createPredicate(ScalarFunction.IS_NOT_NULL, arguments.getFirst());
            case IS_NOT_NULL -> createPredicate(ScalarFunction.IS_NULL, arguments.getFirst());
            default ->
                operand.function().isComparison()
                        ? new Call(Comparisons.negate(operand.function()), arguments, Type.BOOLEAN)
                        : new Call(ScalarFunction.NOT, List.of(operand), Type.BOOLEAN);
        };
    }

    private static Expression simplifyConnective(Call call, Literal identity, Literal dominant) {
        Set<Expression> distinctOperands = new LinkedHashSet<>();
        for (Expression argument : call.arguments()) {
            distinctOperands.addAll(
                    isCall(argument, call.function()) ? ((Call) argument).arguments() : List.of(argument));
        }
        distinctOperands.remove(identity);
        if (distinctOperands.contains(dominant)) {
            return dominant;
        }
        List<Expression> operands = List.copyOf(distinctOperands);
        ScalarFunction decisiveTest =
                call.function() == ScalarFunction.OR ? ScalarFunction.IS_NULL : ScalarFunction.IS_NOT_NULL;
        List<Expression> pruned = NullBranches.removeBranches(
                operands, value -> distinctOperands.contains(new Call(decisiveTest, List.of(value), Type.BOOLEAN)));
        if (!pruned.equals(operands)) {
            return Scalars.call(call.function(), Type.BOOLEAN, pruned);
        }
        if (call.function() == ScalarFunction.OR && operands.size() > 1) {
            Expression factored = factorCommonConjuncts(operands);
            if (factored != null) {
                return factored;
            }
            operands = mergeEqualities(operands);
        }
        return switch (operands.size()) {
            case 0 -> identity;
            case 1 -> operands.getFirst();
            default -> new Call(call.function(), operands, Type.BOOLEAN);
        };
    }

    /** Rewrites (a AND b) OR (a AND c) as a AND (b OR c); absent if the disjuncts share no conjunct. */
    private static @Nullable Expression factorCommonConjuncts(List<Expression> disjuncts) {
        Set<Expression> common = new LinkedHashSet<>(splitConjuncts(disjuncts.getFirst()));
        common.removeIf(Scalars::canFail);
        // A conjunct on several columns may be a join key, which must be factored out.
        common.removeIf(conjunct -> Scalars.readsCharacters(conjunct)
                && Relations.findIds(List.of(conjunct)).cardinality() == 1);
        for (int index = 1; index < disjuncts.size() && !common.isEmpty(); index++) {
            common.retainAll(new HashSet<>(splitConjuncts(disjuncts.get(index))));
        }
        if (common.isEmpty()) {
            return null;
        }
        List<Expression> remainders = disjuncts.stream()
                .map(disjunct -> and(splitConjuncts(disjunct).stream()
                        .filter(conjunct -> !common.contains(conjunct))
                        .toList()))
                .toList();
        return and(concatenate(common, List.of(or(remainders))));
    }

    /** Rewrites x = 1 OR x = 2 as x IN (1, 2), at the index of the first. */
    private static List<Expression> mergeEqualities(List<Expression> disjuncts) {
        record Target(Expression expression, boolean isList) {}
        Map<Target, List<Expression>> valuesByTarget = new LinkedHashMap<>();
        for (Expression disjunct : disjuncts) {
            List<Literal> values = Comparisons.listEqualValues(disjunct);
            Target target = values.isEmpty()
                    ? new Target(disjunct, false)
                    : new Target(((Call) disjunct).arguments().getFirst(), true);
            valuesByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).addAll(values);
        }
        List<Expression> merged = new ArrayList<>();
        valuesByTarget.forEach((target, values) -> {
            List<Expression> arguments = concatenate(List.of(target.expression()), new LinkedHashSet<>(values));
            ScalarFunction function = arguments.size() == 2 ? ScalarFunction.EQUAL : ScalarFunction.IN;
            merged.add(target.isList() ? new Call(function, arguments, Type.BOOLEAN) : target.expression());
        });
        return merged;
    }

    private static Expression simplifyCase(Call call) {
        List<Expression> arguments = new ArrayList<>();
        Expression otherwise = call.arguments().getLast();
        for (int i = 0; i + 1 < call.arguments().size(); i += 2) {
            Expression condition = call.arguments().get(i);
            if (condition.equals(TRUE)) {
                otherwise = call.arguments().get(i + 1);
                break;
            }
            if (!(condition instanceof Literal)) {
                arguments.addAll(call.arguments().subList(i, i + 2));
            }
        }
        arguments.addAll(NullBranches.removeBranches(
                List.of(otherwise), value -> hasCondition(arguments, createPredicate(ScalarFunction.IS_NULL, value))));
        return arguments.size() == 1 ? arguments.getFirst() : new Call(ScalarFunction.CASE, arguments, call.type());
    }

    /** {@code branches} alternates between conditions and results. */
    private static boolean hasCondition(List<Expression> branches, Expression condition) {
        return branches.indexOf(condition) % 2 == 0;
    }

    private static Expression simplifyCoalesce(Call call) {
        List<Expression> arguments =
                call.arguments().stream().filter(argument -> !isNull(argument)).toList();
        if (arguments.isEmpty()) {
            return new Literal(call.type(), null);
        }
        return arguments.size() == 1 || arguments.getFirst() instanceof Literal
                ? arguments.getFirst()
                : new Call(ScalarFunction.COALESCE, arguments, call.type());
    }
}
