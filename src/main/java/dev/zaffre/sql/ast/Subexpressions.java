package dev.zaffre.sql.ast;

import dev.zaffre.sql.ast.SqlExpression.And;
import dev.zaffre.sql.ast.SqlExpression.ArrayConstructor;
import dev.zaffre.sql.ast.SqlExpression.ArraySubquery;
import dev.zaffre.sql.ast.SqlExpression.Between;
import dev.zaffre.sql.ast.SqlExpression.BinaryLiteral;
import dev.zaffre.sql.ast.SqlExpression.BinaryOperation;
import dev.zaffre.sql.ast.SqlExpression.BooleanLiteral;
import dev.zaffre.sql.ast.SqlExpression.CaseExpression;
import dev.zaffre.sql.ast.SqlExpression.Collate;
import dev.zaffre.sql.ast.SqlExpression.ColumnName;
import dev.zaffre.sql.ast.SqlExpression.DefaultValue;
import dev.zaffre.sql.ast.SqlExpression.Exists;
import dev.zaffre.sql.ast.SqlExpression.FieldSelection;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.SqlExpression.InList;
import dev.zaffre.sql.ast.SqlExpression.IsDistinct;
import dev.zaffre.sql.ast.SqlExpression.IsTest;
import dev.zaffre.sql.ast.SqlExpression.Like;
import dev.zaffre.sql.ast.SqlExpression.Not;
import dev.zaffre.sql.ast.SqlExpression.NullLiteral;
import dev.zaffre.sql.ast.SqlExpression.NumberLiteral;
import dev.zaffre.sql.ast.SqlExpression.Or;
import dev.zaffre.sql.ast.SqlExpression.Parameter;
import dev.zaffre.sql.ast.SqlExpression.QuantifiedArray;
import dev.zaffre.sql.ast.SqlExpression.QuantifiedSubquery;
import dev.zaffre.sql.ast.SqlExpression.RowConstructor;
import dev.zaffre.sql.ast.SqlExpression.Star;
import dev.zaffre.sql.ast.SqlExpression.StringLiteral;
import dev.zaffre.sql.ast.SqlExpression.Subquery;
import dev.zaffre.sql.ast.SqlExpression.Subscript;
import dev.zaffre.sql.ast.SqlExpression.TypeCast;
import dev.zaffre.sql.ast.SqlExpression.UnaryOperation;
import dev.zaffre.sql.ast.SqlExpression.WhenClause;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Traverses expressions. */
public final class Subexpressions {
    private Subexpressions() {}

    /** Returns the direct operands of {@code expression}, including those in a call's clauses but not those in a subquery. */
    public static List<SqlExpression> listChildren(SqlExpression expression) {
        return switch (expression) {
            case NumberLiteral _, StringLiteral _, BinaryLiteral _, BooleanLiteral _, NullLiteral _ -> List.of();
            case Parameter _, ColumnName _, Star _, DefaultValue _, Exists _, Subquery _, ArraySubquery _ -> List.of();
            case And and -> and.operands();
            case Or or -> or.operands();
            case Not not -> List.of(not.operand());
            case UnaryOperation operation -> List.of(operation.operand());
            case BinaryOperation operation -> List.of(operation.left(), operation.right());
            case IsTest test -> List.of(test.operand());
            case IsDistinct test -> List.of(test.left(), test.right());
            case Between between -> List.of(between.operand(), between.low(), between.high());
            case Like like -> listPresent(Stream.of(like.operand(), like.pattern(), like.escape()));
            case InList in ->
                Stream.concat(Stream.of(in.operand()), in.values().stream()).toList();
            case QuantifiedSubquery comparison -> List.of(comparison.operand());
            case QuantifiedArray comparison -> List.of(comparison.operand(), comparison.array());
            case CaseExpression choice -> listCaseChildren(choice);
            case TypeCast cast -> List.of(cast.operand());
            case FunctionCall call -> listCallChildren(call);
            case RowConstructor row -> row.fields();
            case ArrayConstructor array -> array.elements();
            case Subscript subscript ->
                Stream.concat(Stream.of(subscript.array()), subscript.indexes().stream())
                        .toList();
            case FieldSelection selection -> List.of(selection.operand());
            case Collate collate -> List.of(collate.operand());
        };
    }

    private static List<SqlExpression> listCaseChildren(CaseExpression choice) {
        List<@Nullable SqlExpression> children = new ArrayList<>();
        children.add(choice.operand());
        for (WhenClause clause : choice.clauses()) {
            children.add(clause.condition());
            children.add(clause.result());
        }
        children.add(choice.elseResult());
        return listPresent(children.stream());
    }

    private static List<SqlExpression> listCallChildren(FunctionCall call) {
        List<@Nullable SqlExpression> children = new ArrayList<>(call.arguments());
        call.orderBy().forEach(item -> children.add(item.expression()));
        call.withinGroup().forEach(item -> children.add(item.expression()));
        children.add(call.filter());
        Window window = call.window();
        if (window != null) {
            children.addAll(window.partitionBy());
            window.orderBy().forEach(item -> children.add(item.expression()));
            Window.Frame frame = window.frame();
            if (frame != null) {
                children.add(frame.start().offset());
                children.add(frame.end().offset());
            }
        }
        return listPresent(children.stream());
    }

    private static List<SqlExpression> listPresent(Stream<@Nullable SqlExpression> expressions) {
        return expressions.filter(Objects::nonNull).toList();
    }
}
