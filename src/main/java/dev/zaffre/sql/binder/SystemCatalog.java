package dev.zaffre.sql.binder;

import dev.zaffre.columnar.Column;
import dev.zaffre.plan.Expression;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.logical.RowGenerator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The relations, functions and types that describe the database and the session. A plan that uses one is not cached. */
public interface SystemCatalog {
    record ConstantTable(List<Column> columns, RowGenerator rows) {}

    /** Returns the relation for a name that no WITH query or table has. */
    @Nullable
    ConstantTable findRelation(@Nullable String schemaName, String name);

    /** Returns the rows of the function {@code name}, which has no arguments. */
    @Nullable
    ConstantTable findFunctionRows(String name);

    /** Returns the name of the object whose OID is {@code value}, which has the type of an OID alias. */
    Expression formatOidAlias(Expression value);

    /** Returns the value of {@code node}, or null to leave it to the binder. {@code binder} binds any expression, and {@code node} in the ordinary way. */
    @Nullable
    Expression bindExpression(SqlExpression node, Function<SqlExpression, Expression> binder);
}
