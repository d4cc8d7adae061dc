package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.plan.Expression.Literal;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.fun.SqlCase;

/** Replaces every operator, function and literal of a parsed expression with an opaque one. */
final class ExpressionNormalizer {
    private static final int MAX_DEPTH = 256;
    private static final int MAX_NODE_COUNT = 500_000;
    private static final Set<SqlKind> DISTINCTNESS_KINDS =
            Set.of(SqlKind.IS_DISTINCT_FROM, SqlKind.IS_NOT_DISTINCT_FROM);
    private static final Set<SqlKind> COMPARISON_KINDS = Set.of(
            SqlKind.EQUALS,
            SqlKind.NOT_EQUALS,
            SqlKind.LESS_THAN,
            SqlKind.LESS_THAN_OR_EQUAL,
            SqlKind.GREATER_THAN,
            SqlKind.GREATER_THAN_OR_EQUAL,
            SqlKind.SOME,
            SqlKind.ALL);

    /** The names for the binder of the operators that have the precedence of || and match a pattern. */
    private static final Map<String, String> NAMES_BY_MATCH_OPERATOR = Map.of(
            "~", "rlike",
            "!~", "not rlike",
            "~*", "irlike",
            "!~*", "not irlike",
            "~~", "like",
            "!~~", "not like",
            "~~*", "ilike",
            "!~~*", "not ilike");

    private final RewrittenSql source;
    private final ColumnNames columnNames;
    private final FunctionNames functionNames;
    private final UnaryOperator<SqlNode> queryNormalizer;
    private final Map<Operation, OpaqueFunction> constants = new HashMap<>();
    private final Set<String> countedTables = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private final Set<String> distinctlyCountedTables = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private List<SqlNode> namedWindows = List.of();
    private int depth;
    private int nodeCount;

    ExpressionNormalizer(
            RewrittenSql source,
            ColumnNames columnNames,
            FunctionNames functionNames,
            UnaryOperator<SqlNode> queryNormalizer) {
        this.functionNames = functionNames;
        this.source = source;
        this.columnNames = columnNames;
        this.queryNormalizer = queryNormalizer;
    }

    /** Runs {@code step}, whose expressions see the WINDOW clause of {@code query} if that is a SELECT. */
    <T> T withNamedWindows(SqlNode query, Supplier<T> step) {
        List<SqlNode> enclosingWindows = namedWindows;
        SqlNode body = query instanceof SqlWith with ? with.body : query;
        namedWindows = body instanceof SqlSelect select ? select.getWindowList() : List.of();
        T result = step.get();
        namedWindows = enclosingWindows;
        return result;
    }

    static String getName(SqlCall call) {
        return call.getOperator().getName().toLowerCase(Locale.ROOT);
    }

    static boolean isMatchOperator(String symbol) {
        return NAMES_BY_MATCH_OPERATOR.containsKey(symbol);
    }

    /** Returns whether a normalized {@code expression} has an operation of {@code kind} outside of its subqueries. */
    static boolean containsOperation(SqlNode expression, Class<? extends Operation> kind) {
        return expression instanceof SqlCall call
                && !call.isA(SqlKind.QUERY)
                && (kind.isInstance(Operation.find(call.getOperator()))
                        || call.getOperandList().stream().anyMatch(operand -> containsOperation(operand, kind)));
    }

    /** Normalizes an expression in a position where Calcite requires a BOOLEAN. */
    SqlNode normalizeCondition(SqlNode node) {
        return createCall(Operation.CONDITION, node, List.of(normalize(node)));
    }

    SqlNode normalize(SqlNode node) {
        return descend(node, () -> switch (node) {
            case SqlIdentifier identifier
            when !identifier.isStar() -> {
                columnNames.recordReference(identifier);
                yield identifier;
            }
            case SqlLiteral literal -> normalizeLiteral(literal);
            case SqlCall query
            when query.isA(SqlKind.QUERY) ->
                createCall(OpaqueFunction.SUBQUERY, query, List.of(queryNormalizer.apply(query)));
            case SqlCase choice -> normalizeCase(choice);
            case SqlCall call -> normalizeCall(call);
            default -> throw source.getToken(node).createSyntaxError();
        });
    }

    /** Runs {@code step} one level deeper, within the limits that protect the stack and the planning time. */
    SqlNode descend(SqlNode node, Supplier<SqlNode> step) {
        if (++depth > MAX_DEPTH) {
            throw source.getPosition(node)
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "The query has more than " + MAX_DEPTH
                                    + " levels; each operator in a chain such as a + b + c,"
                                    + " each join and each set operation adds one, so group a long chain with parentheses");
        }
        if (++nodeCount > MAX_NODE_COUNT) {
            throw source.getPosition(node)
                    .createError(ErrorCode.INVALID_SQL, "The query has more than " + MAX_NODE_COUNT + " terms");
        }
        SqlNode result = step.get();
        depth--;
        return result;
    }

    private SqlNode normalizeCall(SqlCall call) {
        if (call.isA(COMPARISON_KINDS)
                && call.operand(0) instanceof SqlCall left
                && left.isA(DISTINCTNESS_KINDS)
                && !isParenthesized(left)) {
            // Calcite gives IS DISTINCT FROM the precedence of =, and PostgreSQL a lower one.
            SqlNode comparison = call.getOperator()
                    .createCall(call.getParserPosition(), left.<SqlNode>operand(1), call.<SqlNode>operand(1));
            return createCall(getName(left), call, normalizeAll(List.of(left.operand(0), comparison)));
        }
        String name = getName(call);
        if (name.equals("||")
                && call.operand(0) instanceof SqlCall left
                && getName(left).equals("||")
                && left.operand(1) instanceof SqlCharStringLiteral symbol
                && isMatchOperator(symbol.getValueAs(String.class))) {
            // DialectRewriter has emitted a ~ b as a || '~' || b. Its other string literals are line numbers.
            return createCall(
                    requireNonNull(NAMES_BY_MATCH_OPERATOR.get(symbol.getValueAs(String.class))),
                    call,
                    normalizeAll(List.of(left.operand(0), call.operand(1))));
        }
        return switch (call.getKind()) {
            case AND, OR -> createCall(name, call, normalizeAll(flattenChain(call)));
            case ITEM -> {
                TypeName target = source.getCastTarget(call.operand(1));
                yield OpaqueFunction.createCast(target, RewrittenSql.getLineNumber(call.operand(1)))
                        .createCall(call.getParserPosition(), normalize(call.operand(0)));
            }
            case FILTER -> {
                SqlNode aggregate = normalize(call.operand(0));
                if (!(aggregate instanceof SqlCall function
                        && function.getOperator().isAggregator())) {
                    throw source.getPosition(call)
                            .createError(ErrorCode.INVALID_SQL, "FILTER requires an aggregate function");
                }
                SqlNode condition = normalizeCondition(call.operand(1));
                WindowNormalizer.refuseWindows(condition, "FILTER", source);
                yield call.getOperator().createCall(call.getParserPosition(), aggregate, condition);
            }
            case OVER -> new WindowNormalizer(source, this, namedWindows).normalize(call);
            case WITHIN_GROUP -> normalizeAggregate(call.operand(0), call.<SqlNodeList>operand(1));
            case IN, NOT_IN, SOME, ALL -> normalizeQuantifiedComparison(name, call);
            case LITERAL_CHAIN -> throw source.getToken(call.operand(1)).createSyntaxError();
            case PLUS, MINUS, TIMES, DIVIDE, MOD ->
                createArithmetic(
                        name,
                        call,
                        normalizeArithmeticOperand(call.operand(0)),
                        normalizeArithmeticOperand(call.operand(1)));
            default -> normalizeFunction(name, call);
        };
    }

    /** Parentheses leave no node, but they extend the position of a call. */
    private static boolean isParenthesized(SqlCall call) {
        return !call.getParserPosition().startsAt(call.operand(0).getParserPosition());
    }

    private SqlNode normalizeArithmeticOperand(SqlNode operand) {
        SqlNode normalized = normalize(operand);
        if (operand instanceof SqlCall call && isTextOperator(normalized) && isParenthesized(call)) {
            throw source.getPosition(call)
                    .createError(
                            ErrorCode.INVALID_SQL,
                            "The result of " + getName((SqlCall) normalized) + " needs a cast for arithmetic");
        }
        return normalized;
    }

    /** Returns whether a normalized {@code node} is a call of || or of a match operator. */
    private static boolean isTextOperator(SqlNode node) {
        return node instanceof SqlCall call
                && (getName(call).equals("||") || NAMES_BY_MATCH_OPERATOR.containsValue(getName(call)));
    }

    /**
     * Calcite gives the text operators the precedence of *, and PostgreSQL one below +. Arithmetic on their results is never
     * valid. The operator in {@code right} becomes the root, so that they still associate to the left.
     */
    private SqlNode createArithmetic(String name, SqlCall original, SqlNode left, SqlNode right) {
        if (right instanceof SqlCall joined && isTextOperator(joined)) {
            return createCall(
                    getName(joined),
                    joined,
                    List.of(createArithmetic(name, original, left, joined.operand(0)), joined.operand(1)));
        }
        if (left instanceof SqlCall joined && isTextOperator(joined)) {
            return createCall(
                    getName(joined),
                    joined,
                    List.of(joined.operand(0), createArithmetic(name, original, joined.operand(1), right)));
        }
        return createCall(name, original, List.of(left, right));
    }

    private SqlNode normalizeQuantifiedComparison(String name, SqlCall call) {
        SqlNode value = normalize(call.operand(0));
        SqlNode candidates = call.operand(1);
        if (candidates instanceof SqlNodeList list) {
            List<SqlNode> operands = normalizeAll(list);
            operands.addFirst(value);
            return createCall(source.isArray(list) ? name + " array" : name, call, operands);
        }
        String quantifiedName = name.equals("in") ? "= some" : name.equals("not in") ? "<> all" : name;
        return createCall(quantifiedName, call, List.of(value, normalize(candidates)));
    }

    private SqlNode normalizeFunction(String name, SqlCall call) {
        if (Operation.WINDOW_NAMES.contains(name)) {
            throw source.getPosition(call)
                    .createError(ErrorCode.INVALID_SQL, "The function " + name + " requires OVER");
        }
        if (Operation.AGGREGATE_NAMES.contains(name) || call.getFunctionQuantifier() != null) {
            return normalizeAggregate(call, List.of());
        }
        if (name.equals("if") && (call.operandCount() == 2 || call.operandCount() == 3)) {
            SqlNode otherwise =
                    call.operandCount() == 3 ? call.operand(2) : SqlLiteral.createNull(call.getParserPosition());
            // Calcite ignores the letter case of the name, whereas ColumnNames does not.
            return new OpaqueFunction("CASE", new Operation.Named("case", RewrittenSql.getLineNumber(call)))
                    .createCall(
                            call.getParserPosition(),
                            normalizeAll(List.of(call.operand(0), call.operand(1), otherwise)));
        }
        if (name.equals("date") && call.operandCount() == 1) {
            // With the name of the cast, it matches a group key of that spelling.
            int lineNumber = RewrittenSql.getLineNumber(call);
            String castName = OpaqueFunction.createCast(new TypeName(name, List.of()), lineNumber)
                    .getName();
            return new OpaqueFunction(castName, new Operation.Named(name, lineNumber))
                    .createCall(call.getParserPosition(), normalizeAll(call.getOperandList()));
        }
        if (name.equals("random")) {
            // Calcite would merge calls that have the same name.
            int lineNumber = RewrittenSql.getLineNumber(call);
            return new OpaqueFunction(name + " " + lineNumber, new Operation.Named(name, lineNumber))
                    .createCall(call.getParserPosition(), normalizeAll(call.getOperandList()));
        }
        if (call.getOperator() instanceof SqlUnresolvedFunction) {
            functionNames.requireKnown(name, source.getPosition(call));
        }
        return createCall(name, call, normalizeAll(call.getOperandList()));
    }

    private SqlNode normalizeAggregate(SqlCall call, List<SqlNode> order) {
        List<SqlNode> operands = new ArrayList<>(normalizeArguments(call));
        if (!Operation.AGGREGATE_NAMES.contains(getName(call))) {
            throw source.getPosition(call)
                    .createError(ErrorCode.INVALID_SQL, "The function " + getName(call) + " is not an aggregate");
        }
        operands.addAll(normalizeOrderKeys(order));
        operands.forEach(operand -> WindowNormalizer.refuseWindows(operand, "an aggregate", source));
        List<Direction> directions = order.stream().map(Direction::of).toList();
        return new OpaqueAggregate(new Operation.Aggregate(getName(call), directions, RewrittenSql.getLineNumber(call)))
                .createCall(call.getFunctionQuantifier(), call.getParserPosition(), operands);
    }

    /** Returns the arguments of an aggregate or window function; {@code count(*)} has none. */
    List<SqlNode> normalizeArguments(SqlCall call) {
        functionNames.requireKnown(getName(call), source.getPosition(call));
        SqlNode counted = getName(call).equals("count") && call.operandCount() == 1 ? call.operand(0) : null;
        return switch (counted) {
            case SqlIdentifier star when star.isStar() && star.names.size() == 1 -> List.of();
            case SqlIdentifier star
            when star.isStar() -> {
                String tableName = star.names.get(star.names.size() - 2);
                countedTables.add(tableName);
                SqlLiteral quantifier = call.getFunctionQuantifier();
                if (quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT) {
                    distinctlyCountedTables.add(tableName);
                }
                yield List.of(star.setName(star.names.size() - 1, ColumnNames.ROW_MARKER));
            }
            case SqlCall row
            when getName(row).equals("row") ->
                List.of(createCall(Operation.ROW_KEY, row, normalizeAll(row.getOperandList())));
            case null, default -> normalizeAll(call.getOperandList());
        };
    }

    /** Returns whether an expression so far has {@code count(tableName.*)}. */
    boolean isCounted(String tableName) {
        return countedTables.contains(tableName);
    }

    /** Returns whether an expression so far has {@code count(DISTINCT tableName.*)}. */
    boolean isDistinctlyCounted(String tableName) {
        return distinctlyCountedTables.contains(tableName);
    }

    List<SqlNode> normalizeOrderKeys(List<SqlNode> order) {
        return normalizeAll(order.stream().map(Direction::getKey).toList());
    }

    private SqlNode normalizeCase(SqlCase choice) {
        List<SqlNode> operands = new ArrayList<>();
        for (int i = 0; i < choice.getWhenOperands().size(); i++) {
            operands.add(normalize(choice.getWhenOperands().get(i)));
            operands.add(normalize(choice.getThenOperands().get(i)));
        }
        operands.add(normalize(requireNonNull(choice.getElseOperand())));
        return createCall("case", choice, operands);
    }

    /** Returns the operands of a left-deep chain of one operator, without recursion. */
    private static List<SqlNode> flattenChain(SqlCall chain) {
        List<SqlNode> operands = new ArrayList<>();
        SqlNode rest = chain;
        while (rest instanceof SqlCall link && link.getKind() == chain.getKind()) {
            operands.add(link.operand(1));
            rest = link.operand(0);
        }
        operands.add(rest);
        return operands.reversed();
    }

    private SqlNode normalizeLiteral(SqlLiteral literal) {
        Operation operation = switch (literal.getTypeName()) {
            case NULL -> new Operation.Constant(new Literal(Type.VARCHAR, null));
            case BOOLEAN -> new Operation.Constant(Literal.of(Type.BOOLEAN, literal.getValue()));
            case CHAR -> new Operation.Placeholder(Integer.parseInt(literal.getValueAs(String.class)));
            default ->
                new Operation.Constant(Literals.readNumber(
                        literal.getValueAs(BigDecimal.class),
                        ((SqlNumericLiteral) literal).isExact(),
                        source.getToken(literal)));
        };
        return constants
                .computeIfAbsent(operation, _ -> new OpaqueFunction("constant " + constants.size(), operation))
                .createCall(literal.getParserPosition());
    }

    List<SqlNode> normalizeAll(List<SqlNode> nodes) {
        return nodes.stream().map(this::normalize).collect(Collectors.toCollection(ArrayList::new));
    }

    private SqlNode createCall(String name, SqlNode original, List<SqlNode> operands) {
        return OpaqueFunction.createCall(name, original, operands);
    }
}
