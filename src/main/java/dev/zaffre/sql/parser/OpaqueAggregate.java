package dev.zaffre.sql.parser;

import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.util.Optionality;

/** An aggregate function that Calcite only knows to be one. See {@link OpaqueFunction}. */
final class OpaqueAggregate extends SqlAggFunction {

    private final Operation.Aggregate operation;

    OpaqueAggregate(Operation.Aggregate operation) {
        super(
                operation.name() + operation.directions(),
                null,
                SqlKind.OTHER_FUNCTION,
                binding -> OpaqueFunction.createValueType(binding.getTypeFactory()),
                null,
                OperandTypes.VARIADIC,
                SqlFunctionCategory.SYSTEM,
                false,
                false,
                Optionality.FORBIDDEN);
        this.operation = operation;
    }

    Operation getOperation() {
        return operation;
    }

    @Override
    public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
        return OpaqueFunction.deriveCallType(validator, scope, call);
    }
}
