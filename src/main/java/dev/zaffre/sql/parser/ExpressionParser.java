package dev.zaffre.sql.parser;

import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.SortItem;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.And;
import dev.zaffre.sql.ast.SqlExpression.ArrayConstructor;
import dev.zaffre.sql.ast.SqlExpression.ArraySubquery;
import dev.zaffre.sql.ast.SqlExpression.Between;
import dev.zaffre.sql.ast.SqlExpression.BinaryLiteral;
import dev.zaffre.sql.ast.SqlExpression.BinaryOperation;
import dev.zaffre.sql.ast.SqlExpression.BooleanLiteral;
import dev.zaffre.sql.ast.SqlExpression.CaseExpression;
import dev.zaffre.sql.ast.SqlExpression.CastKind;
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
import dev.zaffre.sql.ast.SqlExpression.LikeKind;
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
import dev.zaffre.sql.ast.SqlExpression.TestedValue;
import dev.zaffre.sql.ast.SqlExpression.TypeCast;
import dev.zaffre.sql.ast.SqlExpression.UnaryOperation;
import dev.zaffre.sql.ast.SqlExpression.WhenClause;
import dev.zaffre.sql.ast.TypeReference;
import dev.zaffre.sql.ast.Window;
import dev.zaffre.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Parses expressions by precedence climbing, with PostgreSQL's precedence. */
final class ExpressionParser {
    /** In ascending order. */
    private enum Precedence {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        MEMBERSHIP,
        OTHER_OPERATOR,
        SUM,
        PRODUCT,
        POWER,
        TIME_ZONE,
        COLLATE,
        SIGN,
        POSTFIX
    }

    private final TokenStream tokens;
    private final SelectParser queries;
    private final TypeParser types;
    private final CallParser calls;
    private final List<SqlExpression> arguments;

    /** {@code arguments} replace the first parameters. */
    ExpressionParser(TokenStream tokens, SelectParser queries, List<SqlExpression> arguments) {
        this.tokens = tokens;
        this.queries = queries;
        this.arguments = arguments;
        types = new TypeParser(tokens);
        calls = new CallParser(tokens, this);
    }

    SqlExpression parseExpression() {
        return parseAbove(Precedence.NONE);
    }

    /** Parses an expression that also ends before an outermost operator at which {@code isAtEnd} is true. */
    SqlExpression parseExpressionBefore(BooleanSupplier isAtEnd) {
        return parseAbove(Precedence.NONE, isAtEnd);
    }

    /** Parses an expression that ends before IN, LIKE, a comparison or a logical operator. */
    SqlExpression parseOperand() {
        return parseAbove(Precedence.MEMBERSHIP);
    }

    /** Parses the expression after {@code keyword}, if that follows. */
    @Nullable
    SqlExpression parseClause(String keyword) {
        return tokens.accept(keyword) ? parseExpression() : null;
    }

    SqlExpression parseExpressionOrDefault() {
        Position position = tokens.getPosition();
        return tokens.accept("default") ? new DefaultValue(position) : parseExpression();
    }

    /** Parses an optional ORDER BY clause. */
    List<SortItem> parseOrderBy() {
        if (!tokens.accept("order")) {
            return List.of();
        }
        tokens.expect("by");
        return tokens.readList(this::parseSortItem);
    }

    Window parseWindow() {
        return calls.parseWindow();
    }

    private SortItem parseSortItem() {
        SqlExpression expression = parseExpression();
        boolean isDescending = !tokens.accept("asc") && tokens.accept("desc");
        boolean nullsFirst = tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && isDescending);
        return new SortItem(expression, isDescending, nullsFirst);
    }

    /** Parses an expression whose operators all have a higher precedence than {@code bound}. */
    private SqlExpression parseAbove(Precedence bound) {
        return parseAbove(bound, () -> false);
    }

    private SqlExpression parseAbove(Precedence bound, BooleanSupplier isAtEnd) {
        int siblingHeight = tokens.enterNesting();
        SqlExpression expression = parsePrefix();
        Precedence previous = Precedence.NONE;
        for (Precedence next = peekPrecedence();
                next.compareTo(bound) > 0 && !isAtEnd.getAsBoolean();
                next = peekPrecedence()) {
            if (next == Precedence.COMPARISON && previous == next && expression instanceof BinaryOperation) {
                throw tokens.createSyntaxError();
            }
            expression = parseInfix(expression, next);
            tokens.addTreeLevel();
            previous = next;
        }
        tokens.exitNesting(siblingHeight);
        return expression;
    }

    private Precedence peekPrecedence() {
        return switch (tokens.peek().getKeyword()) {
            case "or" -> Precedence.OR;
            case "and" -> Precedence.AND;
            case "is", "isnull", "notnull" -> Precedence.IS;
            case "=", "<>", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
            case "not", "in", "between", "like", "ilike" -> Precedence.MEMBERSHIP;
            case "similar" -> tokens.peek(1).is("to") ? Precedence.MEMBERSHIP : Precedence.NONE;
            case "||", "~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*" -> Precedence.OTHER_OPERATOR;
            case "&", "|", "#", "<<", ">>", "->", "->>", "#>", "#>>", "@>", "<@", "&&" -> Precedence.OTHER_OPERATOR;
            case "operator" -> tokens.peek(1).is("(") ? Precedence.OTHER_OPERATOR : Precedence.NONE;
            case "+", "-" -> Precedence.SUM;
            case "*", "/", "%" -> Precedence.PRODUCT;
            case "^" -> Precedence.POWER;
            case "at" -> tokens.peek(1).is("time") ? Precedence.TIME_ZONE : Precedence.NONE;
            case "collate" -> Precedence.COLLATE;
            case "::", "[" -> Precedence.POSTFIX;
            default -> isAtQuestionMark() ? Precedence.OTHER_OPERATOR : Precedence.NONE;
        };
    }

    private SqlExpression parseInfix(SqlExpression left, Precedence precedence) {
        Position position = tokens.getPosition();
        return switch (precedence) {
            case OR -> new Or(position, parseChain(left, "or", precedence));
            case AND -> new And(position, parseChain(left, "and", precedence));
            case IS -> parseIsTest(position, left);
            case MEMBERSHIP -> negateIf(tokens.accept("not"), parseMembership(position, left));
            case TIME_ZONE -> {
                tokens.expect("at", "time", "zone");
                yield new FunctionCall(position, "timezone", List.of(parseAbove(precedence), left));
            }
            case COLLATE -> {
                tokens.expect("collate");
                yield new Collate(position, left, tokens.readQualifiedName());
            }
            case POSTFIX -> parsePostfix(position, left);
            default -> parseOperation(position, left, precedence);
        };
    }

    private List<SqlExpression> parseChain(SqlExpression first, String keyword, Precedence precedence) {
        List<SqlExpression> operands = new ArrayList<>(List.of(first));
        while (tokens.accept(keyword)) {
            operands.add(parseAbove(precedence));
        }
        return List.copyOf(operands);
    }

    private SqlExpression parsePostfix(Position position, SqlExpression operand) {
        if (tokens.accept("::")) {
            return new TypeCast(position, operand, types.parseType());
        }
        tokens.expect("[");
        SqlExpression first = tokens.startsWith(":") ? new NumberLiteral(position, "1") : parseExpression();
        if (!tokens.accept(":")) {
            tokens.expect("]");
            return new Subscript(position, operand, List.of(first));
        }
        SqlExpression last = tokens.startsWith("]")
                ? new NumberLiteral(position, String.valueOf(Integer.MAX_VALUE))
                : parseExpression();
        tokens.expect("]");
        if (tokens.startsWith("[")) {
            throw tokens.createUnsupportedError("A slice with several dimensions");
        }
        return new Subscript(position, operand, List.of(first, last));
    }

    private SqlExpression parseIsTest(Position position, SqlExpression operand) {
        if (!tokens.accept("is")) {
            return negateIf(tokens.readToken().is("notnull"), new IsTest(position, operand, TestedValue.NULL));
        }
        return negateIf(
                tokens.accept("not"),
                tokens.accept("distinct", "from")
                        ? new IsDistinct(position, operand, parseAbove(Precedence.IS))
                        : new IsTest(position, operand, tokens.readConstant(TestedValue.values())));
    }

    private SqlExpression parseMembership(Position position, SqlExpression operand) {
        if (tokens.accept("in")) {
            List<SqlExpression> values = parseParenthesized();
            return values.size() == 1 && values.getFirst() instanceof Subquery subquery
                    ? new QuantifiedSubquery(position, "=", false, operand, subquery.query())
                    : new InList(position, operand, values);
        }
        if (tokens.accept("between")) {
            boolean isSymmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
            SqlExpression low = parseOperand();
            tokens.expect("and");
            return new Between(position, operand, low, parseOperand(), isSymmetric);
        }
        LikeKind kind = tokens.readConstant(LikeKind.values());
        if (tokens.peek().isAnyOf("any", "some", "all")) {
            throw tokens.createUnsupportedError("A pattern match with ANY or ALL");
        }
        SqlExpression pattern = parseOperand();
        return new Like(position, kind, operand, pattern, tokens.accept("escape") ? parseOperand() : null);
    }

    private SqlExpression parseOperation(Position position, SqlExpression left, Precedence precedence) {
        String operator = parseOperator();
        if (tokens.peek().isAnyOf("any", "some", "all")) {
            boolean isAll = tokens.readToken().is("all");
            tokens.expect("(");
            SqlExpression right = parseExpressionOrQuery();
            tokens.expect(")");
            return right instanceof Subquery subquery
                    ? new QuantifiedSubquery(position, operator, isAll, left, subquery.query())
                    : new QuantifiedArray(position, operator, isAll, left, right);
        }
        SqlExpression right = parseAbove(precedence);
        if (operator.contains("~~")) {
            LikeKind kind = operator.endsWith("*") ? LikeKind.ILIKE : LikeKind.LIKE;
            return negateIf(operator.startsWith("!"), new Like(position, kind, left, right, null));
        }
        return new BinaryOperation(position, operator, left, right);
    }

    /** It is an operator after an operand, and a parameter anywhere else. */
    private boolean isAtQuestionMark() {
        return tokens.peek().kind() == Kind.PARAMETER && tokens.peek().text().equals("?");
    }

    private String parseOperator() {
        if (isAtQuestionMark()) {
            tokens.readToken();
            return tokens.peek().isAnyOf("|", "&") ? "?" + tokens.readToken().text() : "?";
        }
        if (!tokens.accept("operator", "(")) {
            return tokens.readText(Kind.SYMBOL);
        }
        tokens.accept("pg_catalog", ".");
        String operator = tokens.readText(Kind.SYMBOL);
        tokens.expect(")");
        return operator;
    }

    private SqlExpression parsePrefix() {
        Position position = tokens.getPosition();
        return switch (tokens.peek().kind()) {
            case NUMBER -> new NumberLiteral(position, tokens.readToken().text());
            case STRING -> new StringLiteral(position, tokens.readToken().text());
            case BINARY_STRING -> new BinaryLiteral(position, tokens.readToken().text());
            case PARAMETER -> {
                int index = tokens.readParameterIndex();
                yield index < arguments.size() ? arguments.get(index) : new Parameter(position, index);
            }
            case WORD, QUOTED_NAME -> parseWord(position);
            case SYMBOL, END -> tokens.startsWith("(") ? parseGroup(position) : parseUnaryOperation(position);
        };
    }

    private SqlExpression parseUnaryOperation(Position position) {
        if (!tokens.peek().isAnyOf("+", "-", "~")) {
            throw tokens.createSyntaxError();
        }
        String operator = tokens.readToken().text();
        SqlExpression operand = parseAbove(operator.equals("~") ? Precedence.OTHER_OPERATOR : Precedence.SIGN);
        if (operator.equals("-") && operand instanceof NumberLiteral number) {
            String text = number.text();
            return new NumberLiteral(position, text.startsWith("-") ? text.substring(1) : "-" + text);
        }
        return new UnaryOperation(position, operator, operand);
    }

    private SqlExpression parseGroup(Position position) {
        List<SqlExpression> fields = parseParenthesized();
        SqlExpression group = fields.size() == 1 ? fields.getFirst() : new RowConstructor(position, fields);
        return tokens.accept(".") ? new FieldSelection(position, group, tokens.readLabel()) : group;
    }

    /** Parses a query or a list of expressions in parentheses. */
    private List<SqlExpression> parseParenthesized() {
        tokens.expect("(");
        List<SqlExpression> expressions = new ArrayList<>();
        expressions.add(parseExpressionOrQuery());
        while (tokens.accept(",")) {
            expressions.add(parseExpression());
        }
        tokens.expect(")");
        return List.copyOf(expressions);
    }

    /** Needs no backtracking: {@code (SELECT 1)} is an expression until a keyword such as UNION continues it as a query. */
    private SqlExpression parseExpressionOrQuery() {
        Position position = tokens.getPosition();
        if (queries.isAtQuery(0)) {
            return new Subquery(position, queries.parseQuery());
        }
        SqlExpression expression = parseAbove(Precedence.NONE);
        return expression instanceof Subquery first
                ? new Subquery(position, queries.continueQuery(first.query()))
                : expression;
    }

    private SqlExpression parseWord(Position position) {
        if (tokens.isIdentifier(0)) {
            return parseName(position);
        }
        if (tokens.peek().isAnyOf("true", "false")) {
            return new BooleanLiteral(position, tokens.readToken().is("true"));
        }
        if (tokens.accept("null")) {
            return new NullLiteral(position);
        }
        if (tokens.accept("not")) {
            return new Not(position, parseAbove(Precedence.NOT));
        }
        if (tokens.accept("case")) {
            return parseCase(position);
        }
        if (tokens.accept("array")) {
            return parseArray(position);
        }
        if (tokens.peek().isAnyOf("left", "right") && tokens.peek(1).is("(")) {
            return calls.parseCall(new QualifiedName(List.of(tokens.readLabel())));
        }
        throw tokens.createSyntaxError();
    }

    private SqlExpression parseName(Position position) {
        if (types.isAtTypedLiteral()) {
            return types.parseTypedLiteral();
        }
        String keyword = tokens.peek(1).is(".") ? "" : tokens.peek().getKeyword();
        QualifiedName name = tokens.readQualifiedName();
        if (tokens.accept(".")) {
            tokens.expect("*");
            return new Star(position, name);
        }
        if (!tokens.startsWith("(")) {
            return CallParser.isKeywordFunction(keyword)
                    ? new FunctionCall(position, keyword, List.of())
                    : new ColumnName(name);
        }
        return switch (keyword) {
            case "cast", "try_cast" -> parseCast(position, keyword.equals("cast") ? CastKind.EXPLICIT : CastKind.TRY);
            case "exists" -> new Exists(position, queries.parseParenthesizedQuery());
            case "row" -> new RowConstructor(position, tokens.readParenthesizedList(this::parseExpression));
            default -> calls.parseCall(name);
        };
    }

    private SqlExpression parseCast(Position position, CastKind kind) {
        tokens.expect("(");
        SqlExpression operand = parseExpression();
        tokens.expect("as");
        TypeReference type = types.parseType();
        tokens.expect(")");
        return new TypeCast(position, operand, type, kind);
    }

    private SqlExpression parseCase(Position position) {
        SqlExpression operand = tokens.startsWith("when") ? null : parseExpression();
        List<WhenClause> clauses = new ArrayList<>();
        tokens.expect("when");
        do {
            SqlExpression condition = parseExpression();
            tokens.expect("then");
            clauses.add(new WhenClause(condition, parseExpression()));
        } while (tokens.accept("when"));
        SqlExpression elseResult = parseClause("else");
        tokens.expect("end");
        return new CaseExpression(position, operand, List.copyOf(clauses), elseResult);
    }

    private SqlExpression parseArray(Position position) {
        if (!tokens.accept("[")) {
            return new ArraySubquery(position, queries.parseParenthesizedQuery());
        }
        List<SqlExpression> elements = tokens.startsWith("]") ? List.of() : tokens.readList(this::parseExpression);
        tokens.expect("]");
        return new ArrayConstructor(position, elements);
    }

    private static SqlExpression negateIf(boolean isNegated, SqlExpression predicate) {
        return isNegated ? new Not(predicate.position(), predicate) : predicate;
    }
}
