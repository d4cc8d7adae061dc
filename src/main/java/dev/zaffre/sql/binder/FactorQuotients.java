package dev.zaffre.sql.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import dev.zaffre.sql.parser.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rex.RexDynamicParam;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;

/**
 * Finds the quotients that reach the factor of an interval, and those that are compared or combined with them, which must
 * have the same scale to stay equal. A value that derives from quotients is represented by the line number of its operation.
 */
final class FactorQuotients {
    /**
     * The operations that need more decimal places.
     *
     * @param extendedLineNumbers the quotients, and the operations on their results
     * @param preciseLineNumbers the operations whose own results reach a factor or meet another quotient
     */
    record Scales(Set<Integer> extendedLineNumbers, Set<Integer> preciseLineNumbers) {}

    /** Line numbers start at 1. */
    private static final int NO_QUOTIENT = 0;

    private static final int FACTOR = -1;
    private static final Set<String> QUOTIENT_NAMES = Set.of("/", "avg");

    /** An edge connects the line numbers of two operations that need the same scale. */
    private final MutableGraph<Integer> graph =
            GraphBuilder.undirected().allowsSelfLoops(true).build();

    /** An edge leads from an operation to its operand, or from FACTOR to a value that must keep its decimal places. */
    private final MutableGraph<Integer> dependencies =
            GraphBuilder.directed().allowsSelfLoops(true).build();

    private final Map<Integer, Integer> quotientsByParameterIndex = new HashMap<>();
    /** Equal calls of a window function are bound only once. */
    private final Map<RexNode, Integer> lineNumbersByWindow = new HashMap<>();

    private FactorQuotients() {}

    static Scales findScales(RelRoot query) {
        FactorQuotients quotients = new FactorQuotients();
        quotients.graph.addNode(FACTOR);
        quotients.dependencies.addNode(FACTOR);
        quotients.visitRelation(query.rel);
        return new Scales(
                Graphs.reachableNodes(quotients.graph, FACTOR), Graphs.reachableNodes(quotients.dependencies, FACTOR));
    }

    /** Returns the quotient of each field of {@code node}. */
    private List<Integer> visitRelation(RelNode node) {
        List<List<Integer>> inputs =
                node.getInputs().stream().map(this::visitRelation).toList();
        List<Integer> fields = inputs.stream().flatMap(List::stream).toList();
        int fieldCount = node.getRowType().getFieldCount();
        return switch (node) {
            case Project project -> visitExpressions(project.getProjects(), fields);
            case Filter filter -> visitCondition(filter.getCondition(), fields);
            case Join join -> visitCondition(join.getCondition(), fields);
            case Aggregate aggregate -> visitAggregate(aggregate, fields);
            case Sort _ -> fields;
            case SetOp _ ->
                IntStream.range(0, fieldCount)
                        .mapToObj(index -> connectAll(
                                inputs.stream().map(input -> input.get(index)).toList()))
                        .toList();
            default -> Collections.nCopies(fieldCount, NO_QUOTIENT);
        };
    }

    private List<Integer> visitCondition(RexNode condition, List<Integer> fields) {
        visitExpression(condition, fields);
        return fields;
    }

    private List<Integer> visitAggregate(Aggregate aggregate, List<Integer> fields) {
        List<Integer> outputs =
                new ArrayList<>(selectFields(fields, aggregate.getGroupSet().asList()));
        for (AggregateCall call : aggregate.getAggCallList()) {
            Operation.Aggregate function = (Operation.Aggregate) requireNonNull(Operation.find(call.getAggregation()));
            outputs.add(
                    connectOperation(function.name(), function.lineNumber(), selectFields(fields, call.getArgList())));
        }
        return outputs;
    }

    private List<Integer> visitExpressions(List<RexNode> nodes, List<Integer> fields) {
        return nodes.stream().map(node -> visitExpression(node, fields)).toList();
    }

    private int visitExpression(RexNode node, List<Integer> fields) {
        List<Integer> operands = visitExpressions(ExpressionBinder.getOperands(node), fields);
        return switch (ExpressionBinder.findOperation(node)) {
            case Operation.Named named -> {
                int quotient = connectOperation(named.name(), named.lineNumber(), operands);
                if (quotient != NO_QUOTIENT
                        && (ExpressionBinder.isInterval(node) || named.name().equals("date_add"))) {
                    graph.putEdge(quotient, FACTOR);
                    dependencies.putEdge(FACTOR, quotient);
                }
                boolean isCondition =
                        ExpressionBinder.comparesOperands(named.name(), ExpressionBinder.getOperands(node))
                                || named.name().matches("exists|is .*");
                yield isCondition ? NO_QUOTIENT : quotient;
            }
            case Operation.Window window -> {
                int firstLineNumber = lineNumbersByWindow.computeIfAbsent(node, _ -> window.lineNumber());
                graph.putEdge(window.lineNumber(), firstLineNumber);
                dependencies.putEdge(window.lineNumber(), firstLineNumber);
                dependencies.putEdge(firstLineNumber, window.lineNumber());
                yield connectOperation(window.definition().name(), window.lineNumber(), operands);
            }
            case Operation.Subquery subquery -> {
                Streams.forEachPair(
                        subquery.parameterIndexes().stream(), operands.stream(), quotientsByParameterIndex::put);
                yield connectAll(selectFields(
                        visitRelation(subquery.query().rel),
                        subquery.query().fields.leftList()));
            }
            case null, default ->
                switch (node) {
                    case RexInputRef field -> fields.get(field.getIndex());
                    case RexDynamicParam parameter ->
                        requireNonNull(quotientsByParameterIndex.get(parameter.getIndex()));
                    default -> connectAll(operands);
                };
        };
    }

    private int connectOperation(String name, int lineNumber, List<Integer> operands) {
        int quotient = connectAll(operands);
        if (quotient == NO_QUOTIENT) {
            return QUOTIENT_NAMES.contains(name) ? lineNumber : NO_QUOTIENT;
        }
        graph.putEdge(lineNumber, quotient);
        dependencies.putEdge(lineNumber, quotient);
        return lineNumber;
    }

    /** Returns any of {@code quotients}, or NO_QUOTIENT if all are. */
    private int connectAll(List<Integer> quotients) {
        List<Integer> lineNumbers =
                quotients.stream().filter(quotient -> quotient != NO_QUOTIENT).toList();
        lineNumbers.forEach(lineNumber -> graph.putEdge(lineNumbers.getFirst(), lineNumber));
        if (lineNumbers.size() > 1) {
            lineNumbers.forEach(lineNumber -> dependencies.putEdge(FACTOR, lineNumber));
        }
        return lineNumbers.isEmpty() ? NO_QUOTIENT : lineNumbers.getFirst();
    }

    private static List<Integer> selectFields(List<Integer> fields, List<Integer> indexes) {
        return indexes.stream().map(fields::get).toList();
    }
}
