package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Relations.concatenate;
import static java.util.Objects.requireNonNull;

import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.ColumnReference;
import dev.zaffre.sql.logical.Relation;
import dev.zaffre.sql.logical.Relation.OrderKey;
import dev.zaffre.sql.logical.Relations;
import dev.zaffre.sql.parser.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rex.RexNode;

/** Binds the window functions of one select list, and the conditions of QUALIFY and DISTINCT ON that follow them. */
final class WindowBinder {
    private final BindContext context;
    private final List<RexNode> projections;
    private final List<ColumnReference> fields;
    private final Map<RexNode, Expression> results = new HashMap<>();
    private final ValueOrigins origins;
    /** The order of the derived table, which the output of a window with keys no longer has. */
    private final List<OrderKey> inputOrder;

    private Relation relation;

    WindowBinder(BindContext context, List<RexNode> projections, BoundRelation input) {
        this.context = context;
        this.origins = new ValueOrigins(context);
        this.projections = projections;
        this.fields = input.fields();
        this.relation = input.relation();
        this.inputOrder = Relations.findOrder(relation);
    }

    /** Returns the binder of the select list, whose input has the windows' results and has passed {@code conditions}. */
    ExpressionBinder bindWindows(List<RexNode> conditions) {

        addWindows(concatenate(
                projections,
                conditions.stream().limit(1).filter(WindowBinder::isQualify).toList()));
        for (RexNode condition : conditions) {
            addWindows(List.of(condition));
            ExpressionBinder binder = createBinder();
            List<Expression> conjuncts = binder.bindConjuncts(ExpressionBinder.splitCondition(condition), condition);
            relation = Relations.filter(binder.getInput(0), conjuncts);
        }
        return createBinder();
    }

    private static boolean isQualify(RexNode condition) {
        return ExpressionBinder.hasName(condition, Operation.CONDITION);
    }

    private ExpressionBinder createBinder() {
        return new ExpressionBinder(context, fields, List.of(relation), results, origins);
    }

    /** Evaluates the new window functions of {@code expressions}. */
    private void addWindows(List<RexNode> expressions) {
        List<RexNode> calls = new ArrayList<>();
        expressions.forEach(expression -> collectNewWindows(expression, calls));
        if (calls.isEmpty()) {
            return;
        }
        // The keys of DISTINCT ON may be window functions.
        calls.forEach(call -> addWindows(ExpressionBinder.getOperands(call)));
        ExpressionBinder binder = createBinder();
        BitSet inputIds = Relations.findOutputs(relation);
        WindowBuilder windows = new WindowBuilder(context.columns, column -> !inputIds.get(column.index()));
        for (RexNode call : calls) {
            Operation.Window window = (Operation.Window) requireNonNull(ExpressionBinder.findOperation(call));
            WindowFunctions function = new WindowFunctions(window.definition(), call, binder, windows);
            Expression result = context.bindOperation(window.lineNumber(), function::bind);
            results.put(call, result);
            origins.recordWindow(call, result);
        }
        relation = windows.build(binder.getInput(0), inputOrder);
    }

    private void collectNewWindows(RexNode expression, List<RexNode> calls) {
        if (!(ExpressionBinder.findOperation(expression) instanceof Operation.Window)) {
            ExpressionBinder.getOperands(expression).forEach(operand -> collectNewWindows(operand, calls));
        } else if (!results.containsKey(expression) && !calls.contains(expression)) {
            calls.add(expression);
        }
    }
}
