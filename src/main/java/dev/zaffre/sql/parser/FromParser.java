package dev.zaffre.sql.parser;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.sql.ast.FromItem;
import dev.zaffre.sql.ast.FromItem.Alias;
import dev.zaffre.sql.ast.FromItem.DerivedTable;
import dev.zaffre.sql.ast.FromItem.JoinKind;
import dev.zaffre.sql.ast.FromItem.JoinedTable;
import dev.zaffre.sql.ast.FromItem.NamedTable;
import dev.zaffre.sql.ast.FromItem.TableFunction;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses tables and joins. */
final class FromParser {
    private final TokenStream tokens;
    private final SelectParser queries;
    private final ExpressionParser expressions;

    FromParser(TokenStream tokens, SelectParser queries, ExpressionParser expressions) {
        this.tokens = tokens;
        this.queries = queries;
        this.expressions = expressions;
    }

    FromItem parseItem() {
        int siblingHeight = tokens.enterNesting();
        FromItem item = parsePrimary();
        while (tokens.peek().isAnyOf("join", "inner", "left", "right", "full", "cross", "natural")) {
            item = parseJoin(item);
            tokens.addTreeLevel();
        }
        tokens.exitNesting(siblingHeight);
        return item;
    }

    private JoinedTable parseJoin(FromItem left) {
        Position position = tokens.getPosition();
        if (tokens.accept("cross", "join")) {
            return new JoinedTable(position, JoinKind.INNER, left, parsePrimary(), null, List.of(), false, null);
        }
        boolean isNatural = tokens.accept("natural");
        JoinKind kind = requireNonNullElse(tokens.acceptConstant(JoinKind.values()), JoinKind.INNER);
        if (kind != JoinKind.INNER) {
            tokens.accept("outer");
        }
        tokens.expect("join");
        if (isNatural) {
            return new JoinedTable(position, kind, left, parsePrimary(), null, List.of(), true, null);
        }
        // The right side is itself a join in "a JOIN b JOIN c ON x ON y".
        FromItem right = parseItem();
        if (tokens.accept("using")) {
            List<Identifier> columns = tokens.readParenthesizedList(tokens::readIdentifier);
            return new JoinedTable(position, kind, left, right, null, columns, false, null);
        }
        tokens.expect("on");
        return new JoinedTable(position, kind, left, right, expressions.parseExpression(), List.of(), false, null);
    }

    private FromItem parsePrimary() {
        Position position = tokens.getPosition();
        boolean isLateral = tokens.accept("lateral");
        if (tokens.accept("(")) {
            return parseParenthesized(position, isLateral);
        }
        tokens.accept("only");
        QualifiedName name = tokens.readQualifiedName();
        if (isLateral || tokens.startsWith("(")) {
            FunctionCall call = new CallParser(tokens, expressions).parseCall(name);
            return new TableFunction(call, tokens.accept("with", "ordinality"), parseAlias());
        }
        NamedTable table = new NamedTable(name, parseAlias());
        return tokens.accept("tablesample") ? parseSample(table) : table;
    }

    /** Both methods keep each row with the given probability, which is a valid sample of blocks too. */
    private FromItem parseSample(NamedTable table) {
        if (!tokens.accept("system")) {
            tokens.expect("bernoulli");
        }
        Position position = table.position();
        tokens.expect("(");
        SqlExpression percentage = expressions.parseExpression();
        tokens.expect(")");
        tokens.rejectUnsupported("repeatable");
        Alias alias = table.alias();
        QueryBody.Select sample = new QueryBody.Select(
                position,
                List.of(new QueryBody.SelectItem(new SqlExpression.Star(position, null), null)),
                List.of(table),
                new SqlExpression.BinaryOperation(
                        position,
                        "<",
                        new SqlExpression.BinaryOperation(
                                position,
                                "*",
                                new FunctionCall(position, "random", List.of()),
                                new SqlExpression.NumberLiteral(position, "100")),
                        percentage));
        return new FromItem.DerivedTable(
                position,
                new Query(sample),
                /* isLateral= */ false,
                alias == null ? new Alias(table.name().parts().getLast(), List.of()) : alias);
    }

    private FromItem parseParenthesized(Position position, boolean isLateral) {
        Query query;
        FromItem item = queries.isAtQuery(0) ? null : parseItem();
        if (item == null) {
            query = queries.parseQuery();
        } else if (item instanceof DerivedTable first && first.alias() == null) {
            query = queries.continueQuery(first.query());
        } else if (item instanceof JoinedTable join && join.alias() == null) {
            tokens.expect(")");
            return new JoinedTable(
                    join.position(),
                    join.kind(),
                    join.left(),
                    join.right(),
                    join.condition(),
                    join.usingColumns(),
                    join.isNatural(),
                    parseAlias());
        } else {
            throw tokens.createSyntaxError();
        }
        tokens.expect(")");
        return new DerivedTable(position, query, isLateral, parseAlias());
    }

    private @Nullable Alias parseAlias() {
        return tokens.accept("as") || queries.isAtImplicitAlias()
                ? new Alias(tokens.readLabel(), tokens.readColumnNames())
                : null;
    }
}
