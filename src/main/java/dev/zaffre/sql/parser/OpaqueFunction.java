package dev.zaffre.sql.parser;

import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.util.SqlBasicVisitor;
import org.apache.calcite.sql.util.SqlVisitor;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;

/**
 * A scalar operator that Calcite can neither type, coerce, fold nor simplify, because its rules differ from
 * PostgreSQL's. Calcite compares operators by name, ignoring case.
 */
final class OpaqueFunction extends SqlFunction {
    /** The function around a subquery. Its kind is EXISTS, which keeps Calcite from turning it into a join. */
    static final String SUBQUERY = "?subquery";

    private final Operation operation;

    OpaqueFunction(String name, Operation operation) {
        super(
                name,
                name.equals(SUBQUERY) ? SqlKind.EXISTS : SqlKind.OTHER_FUNCTION,
                binding -> createType(binding.getTypeFactory(), name),
                null,
                OperandTypes.VARIADIC,
                SqlFunctionCategory.SYSTEM);
        this.operation = operation;
    }

    /** Returns a call of the function {@code name} at the position of {@code original}. */
    static SqlCall createCall(String name, SqlNode original, List<SqlNode> operands) {
        return new OpaqueFunction(name, new Operation.Named(name, RewrittenSql.getLineNumber(original)))
                .createCall(original.getParserPosition(), operands);
    }

    static OpaqueFunction createCast(TypeName target, int lineNumber) {
        return new OpaqueFunction("cast " + target.resolveAlias(), new Operation.Cast(target, lineNumber));
    }

    static boolean hasName(SqlNode node, String name) {
        return node instanceof SqlCall call && call.getOperator().getName().equals(name);
    }

    /** Returns the type that Calcite sees for every column and every value. */
    static RelDataType createValueType(RelDataTypeFactory typeFactory) {
        return typeFactory.createTypeWithNullability(typeFactory.createSqlType(SqlTypeName.ANY), true);
    }

    /** Resolves the names in the operands of {@code call}, without a search for an overload. */
    static RelDataType deriveCallType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
        SqlValidatorScope operandScope = scope.getOperandScope(call);
        call.getOperandList().forEach(operand -> validator.deriveType(operandScope, operand));
        return createType(validator.getTypeFactory(), call.getOperator().getName());
    }

    private static RelDataType createType(RelDataTypeFactory typeFactory, String name) {
        return name.equals(Operation.CONDITION)
                        || name.equals(Operation.AFTER_COMMA)
                        || name.equals(Operation.WINDOW_FILTERS)
                ? typeFactory.createSqlType(SqlTypeName.BOOLEAN)
                : createValueType(typeFactory);
    }

    Operation getOperation() {
        return operation;
    }

    @Override
    public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
        return deriveCallType(validator, scope, call);
    }

    @Override
    public <R> void acceptCall(
            SqlVisitor<R> visitor, SqlCall call, boolean onlyExpressions, SqlBasicVisitor.ArgHandler<R> handler) {
        if (!getName().equals(Operation.OUTER_COLUMN)) {
            super.acceptCall(visitor, call, onlyExpressions, handler);
        }
    }

    @Override
    public boolean argumentMustBeScalar(int ordinal) {
        return false;
    }
}
