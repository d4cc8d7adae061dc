package dev.zaffre.sql.binder;

import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.ArraySubquery;
import dev.zaffre.sql.ast.SqlExpression.CaseExpression;
import dev.zaffre.sql.ast.SqlExpression.ColumnName;
import dev.zaffre.sql.ast.SqlExpression.Exists;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.SqlExpression.QuantifiedSubquery;
import dev.zaffre.sql.ast.SqlExpression.Subquery;
import dev.zaffre.sql.ast.SqlExpression.TypeCast;
import dev.zaffre.sql.ast.SqlExpression.WhenClause;
import dev.zaffre.sql.ast.Subexpressions;
import dev.zaffre.sql.ast.TypeReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Searches the syntax of an expression, outside of its subqueries. */
final class Syntax {
    private Syntax() {}

    static boolean isSubquery(SqlExpression node) {
        return node instanceof Subquery
                || node instanceof Exists
                || node instanceof QuantifiedSubquery
                || node instanceof ArraySubquery;
    }

    static boolean containsSubquery(SqlExpression node) {
        return contains(node, Syntax::isSubquery);
    }

    static boolean contains(SqlExpression node, Predicate<SqlExpression> predicate) {
        if (predicate.test(node)) {
            return true;
        }
        for (SqlExpression child : Subexpressions.listChildren(node)) {
            if (contains(child, predicate)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the outermost calls in {@code nodes} that satisfy {@code predicate}. */
    static List<FunctionCall> listCalls(List<SqlExpression> nodes, Predicate<FunctionCall> predicate) {
        List<FunctionCall> calls = new ArrayList<>();
        for (SqlExpression node : nodes) {
            if (node instanceof FunctionCall call && predicate.test(call)) {
                calls.add(call);
            } else {
                calls.addAll(listCalls(Subexpressions.listChildren(node), predicate));
            }
        }
        return calls;
    }

    /** Returns the name that {@code node} consists of, if it is an unqualified column. */
    static @Nullable Identifier findSimpleName(SqlExpression node) {
        return node instanceof ColumnName(QualifiedName name) && name.parts().size() == 1
                ? name.parts().getFirst()
                : null;
    }

    /** Returns the CASE or the cast for which {@code if} or {@code date} is another spelling; otherwise {@code node}. */
    static SqlExpression expandSynonym(SqlExpression node) {
        if (!(node instanceof FunctionCall call) || FunctionNames.hasAggregateClause(call) || call.window() != null) {
            return node;
        }
        List<SqlExpression> arguments = call.arguments();
        String name = FunctionNames.getName(call);
        if (name.equals("if") && (arguments.size() == 2 || arguments.size() == 3)) {
            return new CaseExpression(
                    call.position(),
                    null,
                    List.of(new WhenClause(arguments.get(0), arguments.get(1))),
                    arguments.size() == 3 ? arguments.get(2) : null);
        }
        return name.equals("date")
                        && arguments.size() == 1
                        && !(arguments.getFirst() instanceof SqlExpression.Parameter)
                ? new TypeCast(call.position(), arguments.getFirst(), new TypeReference(call.position(), name))
                : node;
    }
}
