package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** An item of FROM with its alias and column aliases. Calcite requires an alias for all columns or none, so they can grow. */
final class TableAlias extends SqlBasicCall {
    private static final int FIRST_COLUMN_INDEX = 2;

    private final List<SqlNode> operands;

    TableAlias(List<SqlNode> operands, SqlParserPos position) {
        super(SqlStdOperatorTable.AS, operands, position);
        this.operands = new ArrayList<>(operands);
    }

    /** Returns a modifiable view of the column aliases. */
    List<SqlNode> getColumnAliases() {
        return operands.subList(FIRST_COLUMN_INDEX, operands.size());
    }

    @Override
    public List<SqlNode> getOperandList() {
        return operands;
    }

    @Override
    public int operandCount() {
        return operands.size();
    }

    @Override
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The signature is Calcite's.
    public <S extends SqlNode> S operand(int index) {
        return (S) operands.get(index);
    }

    @Override
    public void setOperand(int index, @Nullable SqlNode operand) {
        operands.set(index, requireNonNull(operand));
    }
}
