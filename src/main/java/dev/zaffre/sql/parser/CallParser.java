package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.SortItem;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.SqlExpression.NumberLiteral;
import dev.zaffre.sql.ast.SqlExpression.Star;
import dev.zaffre.sql.ast.SqlExpression.StringLiteral;
import dev.zaffre.sql.ast.Window;
import dev.zaffre.sql.ast.Window.Bound;
import dev.zaffre.sql.ast.Window.BoundKind;
import dev.zaffre.sql.ast.Window.Exclusion;
import dev.zaffre.sql.ast.Window.Frame;
import dev.zaffre.sql.ast.Window.FrameUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the arguments and clauses of function calls. */
final class CallParser {
    private static final Set<String> KEYWORD_FUNCTIONS = Set.of(
            "current_date",
            "current_timestamp",
            "localtimestamp",
            "current_user",
            "session_user",
            "current_role",
            "current_schema",
            "current_catalog");

    private final TokenStream tokens;
    private final ExpressionParser expressions;

    CallParser(TokenStream tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    /** Returns whether {@code keyword} calls a function without parentheses. */
    static boolean isKeywordFunction(String keyword) {
        return KEYWORD_FUNCTIONS.contains(keyword);
    }

    /** Parses what follows the function's {@code name}. */
    FunctionCall parseCall(QualifiedName name) {
        tokens.expect("(");
        FunctionCall call = switch (name.getSimpleName()) {
            case "extract" -> new FunctionCall(name.position(), "extract", parseExtractArguments());
            case "position" -> new FunctionCall(name.position(), "position", parseSeparatedArguments("in"));
            case "overlay" ->
                new FunctionCall(name.position(), "overlay", parseSeparatedArguments("placing", "from", "for"));
            case "substring" -> new FunctionCall(name.position(), "substring", parseSubstringArguments());
            case "trim" -> parseTrim(name.position());
            default -> null;
        };
        if (call == null) {
            return parseOrdinaryCall(name);
        }
        tokens.expect(")");
        return call;
    }

    Window parseWindow() {
        Position position = tokens.getPosition();
        tokens.expect("(");
        boolean hasBase = tokens.isIdentifier(0) && !tokens.peek().isAnyOf("partition", "rows", "range", "groups");
        Identifier baseName = hasBase ? tokens.readIdentifier() : null;
        List<SqlExpression> partitionBy =
                tokens.accept("partition", "by") ? tokens.readList(expressions::parseExpression) : List.of();
        Window window = new Window(position, baseName, partitionBy, expressions.parseOrderBy(), parseFrame());
        tokens.expect(")");
        return window;
    }

    private FunctionCall parseOrdinaryCall(QualifiedName name) {
        Position position = tokens.getPosition();
        boolean isDistinct = false;
        List<SqlExpression> arguments = List.of();
        if (tokens.accept("*")) {
            arguments = List.of(new Star(position, null));
        } else if (!tokens.startsWith(")")) {
            isDistinct = !tokens.accept("all") && tokens.accept("distinct");
            arguments = tokens.readList(expressions::parseExpression);
        }
        List<SortItem> orderBy = expressions.parseOrderBy();
        boolean ignoresNulls = parseNullTreatment();
        tokens.expect(")");
        List<SortItem> withinGroup = List.of();
        if (tokens.accept("within", "group", "(")) {
            withinGroup = expressions.parseOrderBy();
            tokens.expect(withinGroup.isEmpty() ? "order" : ")");
        }
        SqlExpression filter = null;
        if (tokens.accept("filter", "(")) {
            tokens.expect("where");
            filter = expressions.parseExpression();
            tokens.expect(")");
        }
        // Before a closing parenthesis, the clause belongs to the enclosing call.
        ignoresNulls |= !tokens.peek(2).is(")") && parseNullTreatment();
        return new FunctionCall(name, arguments, isDistinct, orderBy, withinGroup, filter, ignoresNulls, parseOver());
    }

    private boolean parseNullTreatment() {
        return !tokens.accept("respect", "nulls") && tokens.accept("ignore", "nulls");
    }

    private @Nullable Window parseOver() {
        if (!(tokens.peek(1).is("(") || tokens.isIdentifier(1)) || !tokens.accept("over")) {
            return null;
        }
        return tokens.startsWith("(")
                ? parseWindow()
                : new Window(tokens.getPosition(), tokens.readIdentifier(), List.of(), List.of(), null);
    }

    private @Nullable Frame parseFrame() {
        Position position = tokens.getPosition();
        FrameUnit unit = tokens.acceptConstant(FrameUnit.values());
        if (unit == null) {
            return null;
        }
        boolean hasEnd = tokens.accept("between");
        Bound start = parseBound();
        Bound end = new Bound(BoundKind.CURRENT_ROW, null);
        if (hasEnd) {
            tokens.expect("and");
            end = parseBound();
        }
        Exclusion exclusion = tokens.accept("exclude") ? tokens.readConstant(Exclusion.values()) : Exclusion.NO_OTHERS;
        return new Frame(position, unit, start, end, exclusion);
    }

    private Bound parseBound() {
        if (tokens.startsWith("unbounded") || tokens.startsWith("current", "row")) {
            return new Bound(tokens.readConstant(BoundKind.values()), null);
        }
        SqlExpression offset = expressions.parseOperand();
        return new Bound(tokens.readConstant(new BoundKind[] {BoundKind.PRECEDING, BoundKind.FOLLOWING}), offset);
    }

    private List<SqlExpression> parseExtractArguments() {
        SqlExpression field = tokens.peek().isLabel()
                ? new StringLiteral(tokens.getPosition(), tokens.readToken().text())
                : expressions.parseOperand();
        if (!tokens.acceptAnyOf("from", ",")) {
            throw tokens.createSyntaxError();
        }
        return List.of(field, expressions.parseExpression());
    }

    /** Parses arguments between which either commas or the first {@code separators} stand. */
    private List<SqlExpression> parseSeparatedArguments(String... separators) {
        List<SqlExpression> arguments = new ArrayList<>();
        do {
            arguments.add(expressions.parseOperand());
        } while (arguments.size() <= separators.length && tokens.acceptAnyOf(",", separators[arguments.size() - 1]));
        return arguments;
    }

    private List<SqlExpression> parseSubstringArguments() {
        List<SqlExpression> arguments = parseSeparatedArguments("from", "for");
        if (arguments.size() > 1 || !tokens.accept("for")) {
            return arguments;
        }
        SqlExpression length = expressions.parseOperand();
        SqlExpression start =
                requireNonNullElse(expressions.parseClause("from"), new NumberLiteral(length.position(), "1"));
        return List.of(arguments.getFirst(), start, length);
    }

    private FunctionCall parseTrim(Position position) {
        String name = tokens.startsWith("leading") ? "ltrim" : tokens.startsWith("trailing") ? "rtrim" : "btrim";
        tokens.acceptAnyOf("leading", "trailing", "both");
        tokens.accept("from");
        List<SqlExpression> arguments = tokens.readList(expressions::parseExpression);
        if (arguments.size() == 1 && tokens.accept("from")) {
            arguments = List.of(expressions.parseExpression(), arguments.getFirst());
        }
        return new FunctionCall(position, name, arguments);
    }
}
