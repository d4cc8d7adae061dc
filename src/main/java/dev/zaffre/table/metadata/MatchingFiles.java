package dev.zaffre.table.metadata;

import com.google.common.collect.Lists;
import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.PlanNode;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.storage.file.SplitPruner;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * The files of a table that may have rows for which a filter is true, by their statistics.
 *
 * @param whollyMatching files in which it is true for every row
 * @param undecided files that must be read to know
 */
public record MatchingFiles(List<Manifest.Entry> whollyMatching, List<Manifest.Entry> undecided) {
    private static final Literal TRUE = Literal.of(Type.BOOLEAN, true);
    private static final Map<ScalarFunction, ScalarFunction> NEGATIONS = Map.of(
            ScalarFunction.EQUAL, ScalarFunction.NOT_EQUAL,
            ScalarFunction.IN, ScalarFunction.NOT_EQUAL,
            ScalarFunction.NOT_EQUAL, ScalarFunction.EQUAL,
            ScalarFunction.LESS_THAN, ScalarFunction.GREATER_THAN_OR_EQUAL,
            ScalarFunction.LESS_THAN_OR_EQUAL, ScalarFunction.GREATER_THAN,
            ScalarFunction.GREATER_THAN, ScalarFunction.LESS_THAN_OR_EQUAL,
            ScalarFunction.GREATER_THAN_OR_EQUAL, ScalarFunction.LESS_THAN);

    /** Classifies the files of {@code manifest} for the filter of {@code scan}. */
    public static MatchingFiles find(Manifest manifest, PlanNode.Scan scan) {
        if (scan.filter() == null) {
            return new MatchingFiles(manifest.entries(), List.of());
        }
        PlanNode.Scan complement = new PlanNode.Scan(
                scan.tableName(), scan.tableVersion(), scan.columns(), createComplement(scan.filter()), List.of());
        MatchingFiles files = new MatchingFiles(new ArrayList<>(), new ArrayList<>());
        SplitPruner.of(Lists.transform(manifest.parts(), ManifestPart::statistics)).findCandidates(scan).stream()
                .forEach(partIndex -> {
                    List<Manifest.Entry> entries =
                            manifest.parts().get(partIndex).entries();
                    SplitPruner pruner = SplitPruner.of(Lists.transform(entries, Manifest.Entry::statistics));
                    BitSet withOtherRows = pruner.findCandidates(complement);
                    pruner.findCandidates(scan).stream()
                            .forEach(index -> (withOtherRows.get(index) ? files.undecided : files.whollyMatching)
                                    .add(entries.get(index)));
                });
        return files;
    }

    /** Returns a condition that is true at least for every row for which {@code condition} is false or NULL. */
    private static Expression createComplement(Expression condition) {
        if (!(condition instanceof Call call)) {
            return TRUE;
        }
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case AND -> createCall(ScalarFunction.OR, Lists.transform(arguments, MatchingFiles::createComplement));
            case OR -> createCall(ScalarFunction.AND, Lists.transform(arguments, MatchingFiles::createComplement));
            case IS_NULL -> createCall(ScalarFunction.IS_NOT_NULL, arguments);
            case IS_NOT_NULL -> createCall(ScalarFunction.IS_NULL, arguments);
            default -> createComparisonComplement(call);
        };
    }

    private static Expression createComparisonComplement(Call call) {
        ScalarFunction negation = NEGATIONS.get(call.function());
        if (negation == null) {
            return TRUE;
        }
        Expression operand = call.arguments().getFirst();
        List<Expression> values = call.arguments().subList(1, call.arguments().size());
        if (!values.stream().allMatch(value -> value instanceof Literal literal && literal.text() != null)) {
            return TRUE;
        }
        Expression isFalse = createCall(
                ScalarFunction.AND, Lists.transform(values, value -> createCall(negation, List.of(operand, value))));
        return createCall(ScalarFunction.OR, List.of(isFalse, createCall(ScalarFunction.IS_NULL, List.of(operand))));
    }

    private static Expression createCall(ScalarFunction function, List<Expression> arguments) {
        return new Call(function, List.copyOf(arguments), Type.BOOLEAN);
    }
}
