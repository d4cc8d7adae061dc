package dev.zaffre.sql.binder;

import dev.zaffre.columnar.Type;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.Types;
import dev.zaffre.sql.parser.Operation;
import dev.zaffre.sql.parser.ParameterContexts;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.rex.RexNode;

/**
 * Finds the parameters of a described statement whose values, possibly through COALESCE, CASE or derived tables, are
 * cast to or compared with a time without a zone.
 */
final class LocalTimeParameters {
    private static final Set<String> FORWARDING_NAMES =
            Set.of("coalesce", "nullif", "least", "greatest", "case", "date_trunc", "+", "-", Operation.OUTER_COLUMN);

    private final ColumnRegistry columns;
    private final Predicate<RexNode> isInstant;
    private final IdentityHashMap<RexNode, Expression> valuesByNode = new IdentityHashMap<>();

    LocalTimeParameters(ColumnRegistry columns, Predicate<RexNode> isInstant) {
        this.columns = columns;
        this.isInstant = isInstant;
    }

    /** Records that {@code node}, whose operands have been recorded, is bound to {@code value}. */
    void recordNode(RexNode node, Expression value) {
        if (!ParameterContexts.isRecording()) {
            return;
        }
        valuesByNode.put(node, value);
        List<RexNode> operands = ExpressionBinder.getOperands(node);
        switch (ExpressionBinder.findOperation(node)) {
            case Operation.Cast _
            when Types.isTemporal(value.type()) -> {
                if (!isInstant.test(node)) {
                    findValues(operands).forEach(this::recordLocalValue);
                }
            }
            case Operation.Cast _ -> addSources(value, operands);
            case Operation.Named named -> {
                if (ParameterTypes.isComparison(named.name()) || named.name().equals("-")) {
                    recordComparison(operands);
                }
                if (FORWARDING_NAMES.contains(named.name())) {
                    addSources(value, operands);
                    if (value.type().equals(Type.VARCHAR)) {
                        // The call may have folded to a parameter, which an enclosing cast must not give a type.
                        ParameterContexts.recordCast(value, Type.VARCHAR);
                    }
                }
            }
            case null, default -> {}
        }
    }

    private void addSources(Expression value, List<RexNode> operands) {
        ParameterContexts.recordSources(value, findValues(operands).toList());
    }

    /** A time is local if it is compared with one that is neither constant nor computed from an instant. */
    private void recordComparison(List<RexNode> operands) {
        if (operands.isEmpty() || isInstant.test(operands.getFirst())) {
            // BETWEEN and IN compare their other operands only with the first.
            return;
        }
        List<RexNode> terms = operands.stream()
                .flatMap(operand -> ExpressionBinder.hasName(operand, "row") || !valuesByNode.containsKey(operand)
                        ? ExpressionBinder.getOperands(operand).stream()
                        : Stream.of(operand))
                .toList();
        if (findValues(terms.stream().filter(term -> !containsInstant(term)).toList())
                .anyMatch(value -> Types.isTemporal(value.type()) && !isConstant(value))) {
            findValues(terms).forEach(this::recordLocalValue);
        }
    }

    private boolean containsInstant(RexNode node) {
        return isInstant.test(node)
                || ExpressionBinder.getOperands(node).stream().anyMatch(this::containsInstant);
    }

    private boolean isConstant(Expression value) {
        return value instanceof Literal
                || findDefinition(value).filter(this::isConstant).isPresent();
    }

    private void recordLocalValue(Expression value) {
        ParameterContexts.recordLocalTime(value, this::listDefinitions);
    }

    private List<Expression> listDefinitions(Expression value) {
        // A column of VALUES or UNION is defined as a COALESCE.
        return value instanceof Call call && call.function() == ScalarFunction.COALESCE
                ? call.arguments()
                : findDefinition(value).stream().toList();
    }

    private Optional<Expression> findDefinition(Expression value) {
        return Optional.ofNullable(value instanceof ColumnReference column ? columns.findDefinition(column) : null);
    }

    private Stream<Expression> findValues(List<RexNode> nodes) {
        return nodes.stream().map(valuesByNode::get).filter(Objects::nonNull);
    }
}
