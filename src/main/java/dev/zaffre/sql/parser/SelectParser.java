package dev.zaffre.sql.parser;

import dev.zaffre.sql.ast.FromItem;
import dev.zaffre.sql.ast.FromItem.NamedTable;
import dev.zaffre.sql.ast.GroupBy;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.Query.WithQuery;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.QueryBody.NamedWindow;
import dev.zaffre.sql.ast.QueryBody.Select;
import dev.zaffre.sql.ast.QueryBody.SelectItem;
import dev.zaffre.sql.ast.QueryBody.SetOperation;
import dev.zaffre.sql.ast.QueryBody.SetOperator;
import dev.zaffre.sql.ast.QueryBody.Values;
import dev.zaffre.sql.ast.SortItem;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.ColumnName;
import dev.zaffre.sql.ast.SqlExpression.NumberLiteral;
import dev.zaffre.sql.ast.SqlExpression.RowConstructor;
import dev.zaffre.sql.ast.SqlExpression.Star;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses queries. */
final class SelectParser {
    private static final Set<String> CLAUSE_TERMINATORS =
            Set.of(") from where group having order limit offset fetch union intersect except".split(" "));
    private static final Set<String> ALIAS_SUCCESSORS =
            Set.of(", on using join inner left right full cross natural".split(" "));

    /** The reserved words that name an output column only after AS, as in PostgreSQL. */
    private static final Set<String> NON_BARE_LABELS = Set.of(
            "from where group having order limit offset fetch union intersect except into on with array".split(" "));

    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final FromParser fromItems;

    /** {@code arguments} replace the first parameters. */
    SelectParser(TokenStream tokens, List<SqlExpression> arguments) {
        this.tokens = tokens;
        expressions = new ExpressionParser(tokens, this, arguments);
        fromItems = new FromParser(tokens, this, expressions);
    }

    ExpressionParser getExpressionParser() {
        return expressions;
    }

    /** Returns whether a keyword that starts a query is {@code distance} tokens ahead. */
    boolean isAtQuery(int distance) {
        return switch (tokens.peek(distance).getKeyword()) {
            case "select", "with" -> true;
            case "values" -> tokens.peek(distance + 1).is("(");
            case "table" -> tokens.isIdentifier(distance + 1);
            default -> false;
        };
    }

    /** Returns whether an alias without AS follows, and not an unreserved keyword that starts a clause. */
    boolean isAtImplicitAlias() {
        return switch (tokens.peek().getKeyword()) {
            case "window", "qualify", "for", "returning" ->
                isClauseEnd(1) || ALIAS_SUCCESSORS.contains(tokens.peek(1).getKeyword());
            default -> tokens.isIdentifier(0);
        };
    }

    Query parseQuery() {
        int siblingHeight = tokens.enterNesting();
        Position position = tokens.getPosition();
        boolean hasWith = tokens.accept("with");
        boolean isRecursive = hasWith && tokens.isIdentifier(1) && tokens.accept("recursive");
        List<WithQuery> with = hasWith ? tokens.readList(this::parseWithQuery) : List.of();
        Query query = continueQuery(parsePrimary());
        tokens.exitNesting(siblingHeight);
        if (!hasWith) {
            return query;
        }
        Query main = query.with().isEmpty() ? query : new Query(query);
        return new Query(
                position, with, isRecursive, main.body(), main.orderBy(), main.limit(), main.offset(), main.withTies());
    }

    Query parseParenthesizedQuery() {
        tokens.expect("(");
        Query query = parseQuery();
        tokens.expect(")");
        return query;
    }

    /** Parses the set operations and clauses, if any, that follow the operand {@code first}. */
    Query continueQuery(QueryBody first) {
        QueryBody body = parseUnions(parseIntersections(first));
        Query query = body instanceof Query nested ? nested : new Query(body);
        List<SortItem> orderBy = expressions.parseOrderBy();
        if (!orderBy.isEmpty() || tokens.peek().isAnyOf("limit", "offset", "fetch")) {
            boolean needsNesting = query.limit() != null
                    || query.offset() != null
                    || (!orderBy.isEmpty() && !query.orderBy().isEmpty());
            query = needsNesting ? new Query(query) : query;
            query = parseRowLimits(query, orderBy.isEmpty() ? query.orderBy() : orderBy);
        }
        if (tokens.startsWith("for")) {
            throw tokens.createUnsupportedError("Row locking with FOR");
        }
        return query;
    }

    /** Parses the items after {@code keyword}, if that follows. */
    List<FromItem> parseFromItems(String keyword) {
        return tokens.accept(keyword) ? tokens.readList(fromItems::parseItem) : List.of();
    }

    /** Returns the query for the columns of {@code table}, or for all of them if {@code columnNames} is empty. */
    static Select createTableQuery(QualifiedName table, List<Identifier> columnNames) {
        List<SelectItem> items = columnNames.isEmpty()
                ? List.of(new SelectItem(new Star(table.position(), null), null))
                : columnNames.stream()
                        .map(name -> new SelectItem(new ColumnName(new QualifiedName(List.of(name))), null))
                        .toList();
        return new Select(table.position(), items, List.of(new NamedTable(table, null)), null);
    }

    private Query parseRowLimits(Query query, List<SortItem> orderBy) {
        SqlExpression offset = parseOffset();
        SqlExpression limit = null;
        boolean withTies = false;
        if (tokens.accept("limit")) {
            limit = tokens.accept("all") ? null : expressions.parseExpression();
        } else if (tokens.accept("fetch", "first") || tokens.accept("fetch", "next")) {
            limit = tokens.peek().isAnyOf("row", "rows")
                    ? new NumberLiteral(tokens.getPosition(), "1")
                    : expressions.parseOperand();
            tokens.expect(tokens.startsWith("row") ? "row" : "rows");
            withTies = tokens.accept("with");
            tokens.expect(withTies ? "ties" : "only");
        }
        offset = offset == null ? parseOffset() : offset;
        return new Query(
                query.position(), query.with(), query.isRecursive(), query.body(), orderBy, limit, offset, withTies);
    }

    private @Nullable SqlExpression parseOffset() {
        SqlExpression offset = expressions.parseClause("offset");
        if (offset != null) {
            tokens.acceptAnyOf("row", "rows");
        }
        return offset;
    }

    private WithQuery parseWithQuery() {
        Identifier name = tokens.readIdentifier();
        List<Identifier> columnNames = tokens.readColumnNames();
        tokens.expect("as");
        boolean isMaterialized = !tokens.accept("not", "materialized") && tokens.accept("materialized");
        return new WithQuery(name, columnNames, parseParenthesizedQuery(), isMaterialized);
    }

    private QueryBody parseUnions(QueryBody first) {
        QueryBody body = first;
        while (tokens.peek().isAnyOf("union", "except")) {
            body = parseSetOperation(body, tokens.startsWith("union") ? SetOperator.UNION : SetOperator.EXCEPT);
        }
        return body;
    }

    private QueryBody parseIntersections(QueryBody first) {
        QueryBody body = first;
        while (tokens.startsWith("intersect")) {
            body = parseSetOperation(body, SetOperator.INTERSECT);
        }
        return body;
    }

    /** Parses all consecutive uses of {@code operator} that have the same quantifier. */
    private SetOperation parseSetOperation(QueryBody first, SetOperator operator) {
        Position position = tokens.getPosition();
        String keyword = tokens.peek().text();
        boolean isAll = tokens.peek(1).is("all");
        List<QueryBody> operands = new ArrayList<>(List.of(unwrapQuery(first)));
        while (tokens.peek(1).is("all") == isAll && tokens.accept(keyword)) {
            tokens.acceptAnyOf("all", "distinct");
            QueryBody operand = parsePrimary();
            operands.add(unwrapQuery(operator == SetOperator.INTERSECT ? operand : parseIntersections(operand)));
        }
        tokens.addTreeLevel();
        return new SetOperation(position, operator, isAll, List.copyOf(operands));
    }

    private static QueryBody unwrapQuery(QueryBody body) {
        return body instanceof Query query
                        && query.with().isEmpty()
                        && query.orderBy().isEmpty()
                        && query.limit() == null
                        && query.offset() == null
                ? query.body()
                : body;
    }

    private QueryBody parsePrimary() {
        Position position = tokens.getPosition();
        if (tokens.accept("select")) {
            return parseSelect(position);
        }
        if (tokens.accept("values")) {
            return new Values(
                    position,
                    tokens.readList(() -> tokens.readParenthesizedList(expressions::parseExpressionOrDefault)));
        }
        if (tokens.peek().isAnyOf("insert", "update", "delete")) {
            throw tokens.createUnsupportedError("A write inside a query or after WITH");
        }
        return tokens.accept("table")
                ? createTableQuery(tokens.readQualifiedName(), List.of())
                : parseParenthesizedQuery();
    }

    private Select parseSelect(Position position) {
        List<SqlExpression> distinctOn = tokens.accept("distinct", "on")
                ? tokens.readParenthesizedList(expressions::parseExpression)
                : List.of();
        boolean isDistinct = distinctOn.isEmpty() && !tokens.accept("all") && tokens.accept("distinct");
        List<SelectItem> items = tokens.readList(this::parseSelectItem);
        tokens.rejectUnsupported("into");
        List<FromItem> from = parseFromItems("from");
        SqlExpression where = expressions.parseClause("where");
        GroupBy groupBy = tokens.startsWith("group") ? parseGroupBy() : null;
        SqlExpression having = expressions.parseClause("having");
        List<NamedWindow> windows = tokens.accept("window") ? tokens.readList(this::parseNamedWindow) : List.of();
        SqlExpression qualify = expressions.parseClause("qualify");
        return new Select(position, isDistinct, distinctOn, items, from, where, groupBy, having, windows, qualify);
    }

    private SelectItem parseSelectItem() {
        Position position = tokens.getPosition();
        SqlExpression expression =
                tokens.accept("*") ? new Star(position, null) : expressions.parseExpressionBefore(this::isAtFinalLabel);
        boolean hasAlias = !(expression instanceof Star) && (tokens.accept("as") || isAtBareLabel());
        return new SelectItem(expression, hasAlias ? tokens.readLabel() : null);
    }

    /** Returns whether the alias of an output column follows without AS. Unlike that of a table, it may be a reserved word. */
    private boolean isAtBareLabel() {
        return tokens.isIdentifier(0)
                ? isAtImplicitAlias()
                : tokens.peek().isLabel()
                        && !NON_BARE_LABELS.contains(tokens.peek().getKeyword());
    }

    /** Returns whether a label ends a select item, where an infix operator such as AND would lack its operand. */
    private boolean isAtFinalLabel() {
        return !tokens.peek().isAnyOf("isnull", "notnull")
                && isAtBareLabel()
                && (isClauseEnd(1) || tokens.peek(1).is(","));
    }

    private NamedWindow parseNamedWindow() {
        Identifier name = tokens.readIdentifier();
        tokens.expect("as");
        return new NamedWindow(name, expressions.parseWindow());
    }

    private GroupBy parseGroupBy() {
        Position position = tokens.getPosition();
        tokens.expect("group", "by");
        boolean isDistinct = tokens.accept("distinct");
        boolean isAll = !isDistinct
                && tokens.accept("all")
                && (isClauseEnd(0) || tokens.peek().isAnyOf("window", "qualify", "with"));
        return new GroupBy(position, isDistinct, isAll ? List.of() : tokens.readList(this::parseGroupingElement));
    }

    private GroupBy.Element parseGroupingElement() {
        if (tokens.accept("grouping", "sets")) {
            int siblingHeight = tokens.enterNesting();
            List<GroupBy.Element> elements = tokens.readParenthesizedList(this::parseGroupingElement);
            tokens.exitNesting(siblingHeight);
            return new GroupBy.GroupingSets(elements);
        }
        if (tokens.peek().isAnyOf("rollup", "cube") && tokens.peek(1).is("(")) {
            boolean isRollup = tokens.readToken().is("rollup");
            List<GroupBy.Keys> keys = tokens.readParenthesizedList(this::parseGroupingKeys);
            return isRollup ? new GroupBy.Rollup(keys) : new GroupBy.Cube(keys);
        }
        return parseGroupingKeys();
    }

    private GroupBy.Keys parseGroupingKeys() {
        if (tokens.accept("(", ")")) {
            return new GroupBy.Keys(List.of());
        }
        SqlExpression key = expressions.parseExpression();
        return new GroupBy.Keys(key instanceof RowConstructor row ? row.fields() : List.of(key));
    }

    private boolean isClauseEnd(int distance) {
        return tokens.isStatementEnd(distance)
                || CLAUSE_TERMINATORS.contains(tokens.peek(distance).getKeyword());
    }
}
