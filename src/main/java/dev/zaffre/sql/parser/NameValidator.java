package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SelectScope;
import org.apache.calcite.sql.validate.SqlAbstractConformance;
import org.apache.calcite.sql.validate.SqlConformance;
import org.apache.calcite.sql.validate.SqlNameMatcher;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * Calcite's validator with PostgreSQL's precedence of names: an input column hides an output alias, except as a whole
 * item of ORDER BY.
 */
final class NameValidator extends SqlValidatorImpl {
    static final SqlConformance CONFORMANCE = new SqlAbstractConformance() {
        @Override
        public boolean isGroupByOrdinal() {
            return true;
        }

        @Override
        public boolean isPercentRemainderAllowed() {
            return true;
        }

        @Override
        public boolean isOffsetLimitAllowed() {
            return true;
        }
    };

    private static final Config CONFIG = Config.DEFAULT
            .withConformance(CONFORMANCE)
            .withIdentifierExpansion(true)
            .withCallRewrite(false)
            .withTypeCoercionEnabled(false);

    private final RewrittenSql source;
    private final ColumnNames columnNames;

    NameValidator(CalciteCatalogReader catalogReader, RewrittenSql source, ColumnNames columnNames) {
        super(SqlStdOperatorTable.instance(), catalogReader, catalogReader.getTypeFactory(), CONFIG);
        this.source = source;
        this.columnNames = columnNames;
    }

    @Override
    protected void validateSelect(SqlSelect select, RelDataType targetRowType) {
        MergedColumns.rewrite(select, this, source, columnNames);
        super.validateSelect(select, targetRowType);
    }

    @Override
    protected void validateGroupClause(SqlSelect select) {
        SqlNodeList keys = select.getGroup();
        if (keys != null) {
            select.setGroupBy(QueryNormalizer.mapList(keys, key -> resolveNames(key, select)));
        }
        super.validateGroupClause(select);
    }

    @Override
    protected void validateHavingClause(SqlSelect select) {
        SqlNode condition = select.getHaving();
        if (condition != null) {
            select.setHaving(resolveNames(condition, select));
        }
        super.validateHavingClause(select);
    }

    @Override
    protected void validateOrderList(SqlSelect select) {
        SqlNodeList keys = select.getOrderList();
        if (keys != null) {
            select.setOrderBy(QueryNormalizer.mapList(
                    keys, key -> mapInputOrderKey(key, select, input -> resolveNames(input, select))));
        }
        super.validateOrderList(select);
    }

    /** Applies {@code mapper} to the expression of an ORDER BY item, unless that is the name of an output column. */
    static SqlNode mapInputOrderKey(SqlNode key, SqlSelect select, UnaryOperator<SqlNode> mapper) {
        if (key instanceof SqlCall direction
                && key.isA(Set.of(SqlKind.DESCENDING, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST))) {
            return direction
                    .getOperator()
                    .createCall(key.getParserPosition(), mapInputOrderKey(direction.operand(0), select, mapper));
        }
        return key instanceof SqlIdentifier name && name.isSimple() && findAliasedItem(name, select) != null
                ? key
                : mapper.apply(key);
    }

    /** Applies {@code mapper} to the unqualified names in {@code expression}, outside of its subqueries. */
    static SqlNode mapSimpleNames(SqlNode expression, Function<SqlIdentifier, SqlNode> mapper) {
        return requireNonNull(expression.accept(new SqlShuttle() {
            @Override
            public SqlNode visit(SqlIdentifier name) {
                return name.isSimple() ? mapper.apply(name) : name;
            }

            @Override
            public @Nullable SqlNode visit(SqlCall call) {
                return call.isA(SqlKind.QUERY) ? call : super.visit(call);
            }
        }));
    }

    /** Qualifies the input columns in {@code expression}, and replaces other names with the select items they denote. */
    private SqlNode resolveNames(SqlNode expression, SqlSelect select) {
        SelectScope scope = requireNonNull(getRawSelectScope(select));
        return mapSimpleNames(expression, name -> {
            SqlNode item = isInputColumn(name, scope) ? null : findAliasedItem(name, select);
            return expand(item == null ? name : item, scope);
        });
    }

    private boolean isInputColumn(SqlIdentifier name, SelectScope scope) {
        SqlNameMatcher matcher = getCatalogReader().nameMatcher();
        return scope.getChildren().stream()
                .anyMatch(table -> matcher.field(table.getRowType(), name.getSimple()) != null);
    }

    private static @Nullable SqlNode findAliasedItem(SqlIdentifier name, SqlSelect select) {
        return select.getSelectList().stream()
                .filter(item -> name.getSimple().equalsIgnoreCase(SqlValidatorUtil.alias(item)))
                .map(item -> requireNonNull(SqlUtil.stripAs(item)))
                .findFirst()
                .orElse(null);
    }
}
