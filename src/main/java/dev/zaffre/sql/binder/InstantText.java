package dev.zaffre.sql.binder;

import static dev.zaffre.sql.logical.Scalars.toLiteral;

import dev.zaffre.plan.Expression;
import dev.zaffre.sql.parser.Operation;
import java.util.List;
import org.apache.calcite.rex.RexNode;

/** Gives the text of an instant the offset {@code +00}, which it also has in a result. */
record InstantText(BindContext context, ValueOrigins origins) {
    /** Formats the instants among {@code values}, the operands of {@code call}, if it converts them to text. */
    List<Expression> convertOperands(RexNode call, List<Expression> values) {
        if (!convertsToText(call)) {
            return values;
        }
        return origins.listValues(ExpressionBinder.getOperands(call)).stream()
                .map(operand -> context.isReadAsInstant(operand) && !operand.isColumnAtUtc()
                        ? formatInstant(operand.value())
                        : operand.value())
                .toList();
    }

    private static Expression formatInstant(Expression value) {
        Expression text = Operators.bind("||", List.of(value, toLiteral("+00")));
        return replaceText(replaceText(text, " BC+00", "+00 BC"), "infinity+00", "infinity");
    }

    private static boolean convertsToText(RexNode call) {
        return switch (ExpressionBinder.findOperation(call)) {
            case Operation.Cast cast ->
                Casts.TEXT_TYPE_NAMES.contains(cast.target().name());
            case Operation.Named named ->
                named.name().equals("||") || named.name().startsWith("concat");
            case null, default -> false;
        };
    }

    private static Expression replaceText(Expression text, String target, String replacement) {
        return Functions.bind("replace", List.of(text, toLiteral(target), toLiteral(replacement)));
    }
}
