package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.zaffre.common.Cancellation;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SelectScope;
import org.apache.calcite.sql.validate.SqlAbstractConformance;
import org.apache.calcite.sql.validate.SqlConformance;
import org.apache.calcite.sql.validate.SqlNameMatcher;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.apache.calcite.util.Litmus;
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

    private static final int MAX_COLUMN_COUNT = 2_048;
    private static final Config CONFIG = Config.DEFAULT
            .withConformance(CONFORMANCE)
            .withIdentifierExpansion(true)
            .withCallRewrite(false)
            .withTypeCoercionEnabled(false);

    private final RewrittenSql source;
    private final ColumnNames columnNames;
    private final MergedColumns mergedColumns;
    /** The queries whose ORDER BY is being validated. */
    private final Set<SqlSelect> selectsInOrderValidation = Sets.newIdentityHashSet();

    NameValidator(
            CalciteCatalogReader catalogReader,
            RewrittenSql source,
            ColumnNames columnNames,
            Map<Operation.MergedColumn, TypeName> mergedColumnTypes) {
        super(SqlStdOperatorTable.instance(), catalogReader, catalogReader.getTypeFactory(), CONFIG);
        this.source = source;
        this.columnNames = columnNames;
        this.mergedColumns = new MergedColumns(this, source, columnNames, mergedColumnTypes);
    }

    @Override
    protected void validateSelect(SqlSelect select, RelDataType targetRowType) {
        mergedColumns.rewriteSelect(select);
        expandStars(select);
        expandGroupByAll(select);
        new WindowFilters(select, this, source).moveIntoCondition();
        super.validateSelect(select, targetRowType);
    }

    @Override
    protected void validateNamespace(SqlValidatorNamespace namespace, RelDataType targetRowType) {
        if (namespace.getNode() instanceof TableAlias table) {
            completeAliases(table.getColumnAliases(), table.operand(0));
        }
        super.validateNamespace(namespace, targetRowType);
    }

    @Override
    protected void validateFrom(SqlNode from, RelDataType targetRowType, SqlValidatorScope scope) {
        if (from instanceof TableAlias table && !table.getColumnAliases().isEmpty()) {
            completeAliases(table.getColumnAliases(), table.operand(0));
        }
        super.validateFrom(from, targetRowType, scope);
    }

    @Override
    public void validateWithItem(SqlWithItem item) {
        if (item.columnList != null) {
            completeAliases(item.columnList, item.query);
        }
        super.validateWithItem(item);
    }

    /** The columns of {@code table} after those that have {@code aliases} keep their names. */
    private void completeAliases(List<SqlNode> aliases, SqlNode table) {
        Set<String> usedAliases = aliases.stream()
                .map(alias -> alias.toString().toLowerCase(Locale.ROOT))
                .collect(Collectors.toCollection(HashSet::new));
        List<String> names = requireNonNull(getNamespace(table)).getRowType().getFieldNames();
        while (aliases.size() < names.size()) {
            aliases.add(new SqlIdentifier(
                    columnNames.createAlias(names.get(aliases.size()), usedAliases), table.getParserPosition()));
        }
    }

    @Override
    public RelDataType deriveType(SqlValidatorScope scope, SqlNode expression) {
        Cancellation.throwIfCancelled();
        RelDataType type = super.deriveType(scope, expression);
        if (expression instanceof SqlIdentifier column) {
            refuseAmbiguousColumn(column, scope);
        }
        return type;
    }

    /** Calcite sees unique aliases, so it would resolve a repeated name of a derived table to the first column. */
    private void refuseAmbiguousColumn(SqlIdentifier column, SqlValidatorScope scope) {
        SqlValidatorNamespace table = columnNames.isReference(column) ? scope.fullyQualify(column).namespace : null;
        if (table != null
                && table.getRowType().getFieldNames().stream()
                                .filter(alias -> isAliasOf(column, alias))
                                .count()
                        > 1) {
            throw createAmbiguityError(column);
        }
    }

    private boolean isAliasOf(SqlIdentifier name, String alias) {
        return name.names.getLast().equalsIgnoreCase(columnNames.getOriginalName(alias));
    }

    private ZaffreException createAmbiguityError(SqlIdentifier name) {
        return source.getPosition(name)
                .createError(ErrorCode.INVALID_SQL, "Column '" + name.names.getLast() + "' is ambiguous");
    }

    @Override
    protected void validateGroupClause(SqlSelect select) {
        SqlNodeList keys = select.getGroup();
        if (keys != null) {
            SelectScope scope = requireNonNull(getRawSelectScope(select));
            GroupingSets.separateEqualItems(select, item -> expand(item, scope), name -> isInputColumn(name, scope));
            select.setGroupBy(
                    QueryNormalizer.mapList(requireNonNull(select.getGroup()), key -> resolveGroupKey(key, select)));
        }
        super.validateGroupClause(select);
        if (select.getGroup() != null) {
            select.getGroup().forEach(key -> WindowNormalizer.refuseWindows(key, "GROUP BY", source));
        }
    }

    /** An alias hides the column of an enclosing query only as a whole key. */
    private SqlNode resolveGroupKey(SqlNode key, SqlSelect select) {
        return GroupingSets.mapKeys(key, value -> resolveNames(value, select, value instanceof SqlIdentifier));
    }

    /** Replaces GROUP BY ALL with the ordinals of the select items that read a column, and have no aggregate or window. */
    private void expandGroupByAll(SqlSelect select) {
        SqlNodeList keys = select.getGroup();
        if (keys == null || keys.isEmpty() || !OpaqueFunction.hasName(keys.getFirst(), Operation.GROUP_BY_ALL)) {
            return;
        }
        keys.clear();
        List<SqlNode> keyInputs = new ArrayList<>();
        SqlNodeList items = select.getSelectList();
        for (int index = 0; index < items.size(); index++) {
            SqlNode value = SqlUtil.stripAs(items.get(index));
            if (listNamesAndSubqueries(value).findAny().isPresent()
                    && !ExpressionNormalizer.containsOperation(value, Operation.Aggregate.class)
                    && !ExpressionNormalizer.containsOperation(value, Operation.Window.class)) {
                keys.add(SqlLiteral.createExactNumeric(String.valueOf(index + 1), value.getParserPosition()));
                listNamesAndSubqueries(value).forEach(keyInputs::add);
            }
        }
        // Without keys, an aggregate also has a row for an empty input.
        SelectScope scope = requireNonNull(getRawSelectScope(select));
        if (items.stream().anyMatch(item -> ExpressionNormalizer.containsOperation(item, Operation.Aggregate.class))
                && keyInputs.stream().allMatch(input -> input.isA(SqlKind.QUERY))
                && keyInputs.stream()
                        .flatMap(query -> listOuterReferences(query, scope))
                        .findAny()
                        .isEmpty()) {
            keys.clear();
        }
    }

    /**
     * Lists the parts of {@code node}, in a subquery, that may read an input column of {@code outerScope}. The columns of a derived
     * table are disregarded: reading its row type rewrites it, after which the subquery differs from its group key.
     */
    private Stream<SqlNode> listOuterReferences(@Nullable SqlNode node, SelectScope outerScope) {
        return switch (node) {
            case SqlIdentifier name -> resolvesInScope(name, outerScope) ? Stream.of(name) : Stream.empty();
            case SqlCall call when call.getKind() == SqlKind.WITH -> Stream.of(call);
            case SqlNodeList list -> list.stream().flatMap(element -> listOuterReferences(element, outerScope));
            case SqlSelect select
            when hasOnlyNamedTables(select.getFrom()) ->
                Stream.concat(
                        listOuterReferences(select.getFrom(), outerScope),
                        select.getOperandList().stream()
                                .filter(operand -> !Objects.equals(operand, select.getFrom()))
                                .flatMap(operand -> listOuterReferences(operand, outerScope))
                                .filter(reference -> !(reference instanceof SqlIdentifier name
                                        && resolvesInScope(name, requireNonNull(getRawSelectScope(select))))));
            case SqlCall call ->
                call.getOperandList().stream()
                        .limit(call.getKind() == SqlKind.AS ? 1 : call.operandCount())
                        .flatMap(operand -> listOuterReferences(operand, outerScope));
            case null, default -> Stream.empty();
        };
    }

    private static boolean hasOnlyNamedTables(@Nullable SqlNode from) {
        return from instanceof SqlJoin join
                ? hasOnlyNamedTables(join.getLeft()) && hasOnlyNamedTables(join.getRight())
                : from != null && SqlUtil.stripAs(from) instanceof SqlIdentifier;
    }

    private boolean resolvesInScope(SqlIdentifier name, SelectScope scope) {
        return name.names.size() == 1
                ? !name.isStar() && isInputColumn(name, scope)
                : scope.getChildren().stream()
                        .map(table -> SqlValidatorUtil.alias(requireNonNull(table.getEnclosingNode())))
                        .anyMatch(name.names.get(name.names.size() - 2)::equalsIgnoreCase);
    }

    @Override
    protected void validateHavingClause(SqlSelect select) {
        SqlNode condition = select.getHaving();
        if (condition != null) {
            select.setHaving(hideOuterColumns(resolveNames(condition, select), select));
        }
        super.validateHavingClause(select);
    }

    @Override
    protected RelDataType validateSelectList(SqlNodeList items, SqlSelect select, RelDataType targetRowType) {
        checkColumnCount(items.size(), select);
        if (isAggregate(select)) {
            select.setSelectList(QueryNormalizer.mapList(
                    items, item -> mapAliased(item, value -> hideOuterColumns(value, select))));
        }
        RelDataType rowType = super.validateSelectList(select.getSelectList(), select, targetRowType);
        checkColumnCount(rowType.getFieldCount(), select);
        return rowType;
    }

    private void checkColumnCount(int columnCount, SqlSelect select) {
        if (columnCount > MAX_COLUMN_COUNT) {
            throw source.getPosition(select)
                    .createError(ErrorCode.INVALID_SQL, "A SELECT has more than " + MAX_COLUMN_COUNT + " columns");
        }
    }

    @Override
    protected void validateOrderList(SqlSelect select) {
        SqlNodeList keys = select.getOrderList();
        if (keys != null) {
            for (SqlNode key : keys) {
                if (Direction.getKey(key) instanceof SqlIdentifier name && name.isSimple()) {
                    refuseAmbiguousAlias(name, select);
                }
            }
            select.setOrderBy(QueryNormalizer.mapList(
                    keys, key -> mapInputOrderKey(key, select, input -> resolveNames(input, select))));
        }
        selectsInOrderValidation.add(select);
        super.validateOrderList(select);
        selectsInOrderValidation.remove(select);
    }

    /**
     * Under DISTINCT, Calcite looks for a key among the select items without its FILTER clause. So it validates a constant
     * in place of such a key if that is selected.
     */
    @Override
    public SqlNode expandOrderExpr(SqlSelect select, SqlNode item) {
        SqlNode expanded = super.expandOrderExpr(select, item);
        SqlNode key = Direction.getKey(expanded);
        if (key.getKind() != SqlKind.FILTER || !select.isDistinct() || !selectsInOrderValidation.contains(select)) {
            return expanded;
        }
        List<SqlNode> values =
                select.getSelectList().stream().map(SqlUtil::stripAs).toList();
        return GroupingSets.findIndex(values, key) < 0
                ? expanded
                : SqlLiteral.createBoolean(true, key.getParserPosition());
    }

    /** Applies {@code mapper} to the expression of an ORDER BY item, unless that is the name of an output column. */
    static SqlNode mapInputOrderKey(SqlNode key, SqlSelect select, UnaryOperator<SqlNode> mapper) {
        if (key instanceof SqlCall direction && key.isA(Direction.KINDS)) {
            return direction
                    .getOperator()
                    .createCall(key.getParserPosition(), mapInputOrderKey(direction.operand(0), select, mapper));
        }
        return key instanceof SqlIdentifier name
                        && name.isSimple()
                        && select.getSelectList().stream()
                                .map(SqlValidatorUtil::alias)
                                .anyMatch(name.getSimple()::equalsIgnoreCase)
                ? key
                : mapper.apply(key);
    }

    /** Applies {@code mapper} to the expression of a select item, unless it is a star. */
    static SqlNode mapAliased(SqlNode item, UnaryOperator<SqlNode> mapper) {
        return item instanceof SqlCall aliased
                ? aliased.getOperator()
                        .createCall(item.getParserPosition(), mapper.apply(aliased.operand(0)), aliased.operand(1))
                : item;
    }

    /** Applies {@code mapper} to the unqualified names in {@code expression}, outside of its subqueries. */
    static SqlNode mapSimpleNames(SqlNode expression, Function<SqlIdentifier, SqlNode> mapper) {
        return mapNames(expression, name -> name.isSimple() ? mapper.apply(name) : name);
    }

    private static SqlNode mapNames(SqlNode expression, Function<SqlIdentifier, SqlNode> mapper) {
        return requireNonNull(expression.accept(new SqlShuttle() {
            @Override
            public SqlNode visit(SqlIdentifier name) {
                return mapper.apply(name);
            }

            @Override
            public @Nullable SqlNode visit(SqlCall call) {
                return call.isA(SqlKind.QUERY) ? call : super.visit(call);
            }
        }));
    }

    /** Qualifies the input columns in {@code expression}, and replaces other names with the select items they denote. */
    private SqlNode resolveNames(SqlNode expression, SqlSelect select) {
        return resolveNames(expression, select, false);
    }

    /** If {@code hidesOuterColumns}, an alias takes precedence over the column of an enclosing query. */
    SqlNode resolveNames(SqlNode expression, SqlSelect select, boolean hidesOuterColumns) {
        SelectScope scope = requireNonNull(getRawSelectScope(select));
        return mapNames(expression, name -> {
            List<SqlNode> items =
                    !name.isSimple() || isInputColumn(name, scope) ? List.of() : listAliasedItems(name, select);
            if (items.isEmpty() || (!hidesOuterColumns && isVisibleColumn(name, scope))) {
                refuseAmbiguousColumn(name, scope);
                return expand(name, scope);
            }
            refuseAmbiguousAlias(name, select);
            return expand(items.getFirst(), scope);
        });
    }

    /** Returns the expression that a key of ORDER BY or DISTINCT ON denotes, with qualified names. */
    SqlNode resolveOrderKey(SqlNode key, SqlSelect select) {
        SqlNode value = key;
        if (key instanceof SqlNumericLiteral ordinal) {
            int index = ordinal.intValue(true) - 1;
            if (index < 0 || index >= select.getSelectList().size()) {
                throw source.getPosition(key).createError(ErrorCode.INVALID_SQL, "Ordinal out of range");
            }
            value = SqlUtil.stripAs(select.getSelectList().get(index));
        } else if (key instanceof SqlIdentifier name && name.isSimple()) {
            refuseAmbiguousAlias(name, select);
            value = listAliasedItems(name, select).stream().findFirst().orElse(key);
        }
        return resolveNames(value, select);
    }

    /** Keeps Calcite from requiring that the columns of enclosing queries be grouped. */
    private SqlNode hideOuterColumns(SqlNode expression, SqlSelect select) {
        refuseOuterAggregates(expression, select);
        return mapNames(
                expression,
                name -> isOuterColumn(name, select)
                        ? OpaqueFunction.createCall(Operation.OUTER_COLUMN, name, List.of(name))
                        : name);
    }

    private boolean isOuterColumn(SqlNode node, SqlSelect select) {
        SelectScope scope = requireNonNull(getRawSelectScope(select));
        return node instanceof SqlIdentifier name && !scope.getChildren().contains(scope.fullyQualify(name).namespace);
    }

    /** An aggregate that reads only the columns of an enclosing query belongs to that query, whereas Calcite computes it here. */
    private void refuseOuterAggregates(SqlNode expression, SqlSelect select) {
        if (!(expression instanceof SqlCall call) || call.isA(SqlKind.QUERY)) {
            return;
        }
        if (call.getKind() != SqlKind.FILTER && !call.getOperator().isAggregator()) {
            call.getOperandList().forEach(operand -> refuseOuterAggregates(operand, select));
            return;
        }
        List<SqlNode> inputs = listNamesAndSubqueries(call).toList();
        if (!inputs.isEmpty() && inputs.stream().allMatch(input -> isOuterColumn(input, select))) {
            throw source.getPosition(call)
                    .createError(
                            ErrorCode.UNSUPPORTED,
                            "An aggregate in a subquery that reads only columns of an enclosing query is not supported");
        }
    }

    private static Stream<SqlNode> listNamesAndSubqueries(SqlNode expression) {
        return expression instanceof SqlCall call && !call.isA(SqlKind.QUERY)
                ? call.getOperandList().stream().flatMap(NameValidator::listNamesAndSubqueries)
                : Stream.of(expression);
    }

    /** Gives each column of a star an alias. Calcite would append a digit to repeated names, which makes new names. */
    private void expandStars(SqlSelect select) {
        Set<String> aliases = ColumnNames.collectAliases(select);
        List<SqlNode> items = new ArrayList<>();
        for (SqlNode item : select.getSelectList()) {
            checkColumnCount(items.size(), select);
            if (OpaqueFunction.hasName(SqlUtil.stripAs(item), Operation.ROW_KEY)) {
                // The row marker of count(DISTINCT table.*) follows the star whose columns it encodes.
                List<SqlNode> columns = items.stream().map(SqlUtil::stripAs).toList();
                items.add(mapAliased(item, key -> OpaqueFunction.createCall(Operation.ROW_KEY, key, columns)));
                continue;
            }
            if (!(item instanceof SqlIdentifier)) {
                items.add(item);
                continue;
            }
            for (SqlNode expanded : expandStar(SqlNodeList.of(item), select, false)) {
                SqlIdentifier column = (SqlIdentifier) SqlUtil.stripAs(expanded);
                if (!column.names.getLast().equals(ColumnNames.ROW_MARKER)) {
                    items.add(SqlValidatorUtil.addAlias(
                            column, columnNames.createAlias(column.names.getLast(), aliases)));
                }
            }
        }
        select.setSelectList(new SqlNodeList(items, select.getSelectList().getParserPosition()));
    }

    private boolean isInputColumn(SqlIdentifier name, SelectScope scope) {
        SqlNameMatcher matcher = getCatalogReader().nameMatcher();
        return scope.getChildren().stream()
                .anyMatch(table -> matcher.field(table.getRowType(), name.getSimple()) != null);
    }

    /** Returns whether {@code scope} or that of an enclosing query has the column {@code name}. */
    private boolean isVisibleColumn(SqlIdentifier name, SelectScope scope) {
        return !scope.findQualifyingTableNames(
                        name.getSimple(), name, getCatalogReader().nameMatcher())
                .isEmpty();
    }

    private List<SqlNode> listAliasedItems(SqlIdentifier name, SqlSelect select) {
        return select.getSelectList().stream()
                .filter(item -> isAliasOf(name, requireNonNull(SqlValidatorUtil.alias(item))))
                .map(item -> requireNonNull(SqlUtil.stripAs(item)))
                .toList();
    }

    /** Select items may share the alias {@code name} if their expressions are equal. */
    private void refuseAmbiguousAlias(SqlIdentifier name, SqlSelect select) {
        SelectScope scope = requireNonNull(getRawSelectScope(select));
        List<SqlNode> items = listAliasedItems(name, select);
        if (items.stream()
                .skip(1)
                .anyMatch(item -> !expand(item, scope).equalsDeep(expand(items.getFirst(), scope), Litmus.IGNORE))) {
            throw createAmbiguityError(name);
        }
    }
}
