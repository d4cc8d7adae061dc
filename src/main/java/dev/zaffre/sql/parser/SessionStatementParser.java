package dev.zaffre.sql.parser;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.SqlIdentifiers;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody.Select;
import dev.zaffre.sql.ast.QueryBody.SelectItem;
import dev.zaffre.sql.ast.SessionStatement;
import dev.zaffre.sql.ast.SessionStatement.Begin;
import dev.zaffre.sql.ast.SessionStatement.CloseCursor;
import dev.zaffre.sql.ast.SessionStatement.Commit;
import dev.zaffre.sql.ast.SessionStatement.Deallocate;
import dev.zaffre.sql.ast.SessionStatement.DeclareCursor;
import dev.zaffre.sql.ast.SessionStatement.DiscardAll;
import dev.zaffre.sql.ast.SessionStatement.Fetch;
import dev.zaffre.sql.ast.SessionStatement.ReleaseSavepoint;
import dev.zaffre.sql.ast.SessionStatement.Reset;
import dev.zaffre.sql.ast.SessionStatement.Rollback;
import dev.zaffre.sql.ast.SessionStatement.RollbackToSavepoint;
import dev.zaffre.sql.ast.SessionStatement.Savepoint;
import dev.zaffre.sql.ast.SessionStatement.SetParameter;
import dev.zaffre.sql.ast.SessionStatement.SetTransaction;
import dev.zaffre.sql.ast.SessionStatement.TransactionMode;
import dev.zaffre.sql.ast.SessionStatement.Unlisten;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.FunctionCall;
import dev.zaffre.sql.ast.SqlExpression.StringLiteral;
import dev.zaffre.sql.ast.Statement;
import dev.zaffre.sql.ast.Statement.ShowTables;
import dev.zaffre.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses the statements for transactions, settings and cursors. */
final class SessionStatementParser {
    private final TokenStream tokens;
    private final SelectParser queries;

    SessionStatementParser(TokenStream tokens, SelectParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    /** Parses the statement after its first {@code keyword}, or returns null if that starts another kind. */
    @Nullable
    Statement parseStatement(String keyword) {
        return switch (keyword) {
            case "begin", "start" -> {
                tokens.acceptAnyOf("work", "transaction");
                yield new Begin(parseTransactionModes());
            }
            case "commit", "end" -> parseTransactionEnd(/* isCommit= */ true);
            case "rollback", "abort" -> parseTransactionEnd(/* isCommit= */ false);
            case "savepoint" -> new Savepoint(readSavepointName());
            case "release" -> new ReleaseSavepoint(parseSavepointName());
            case "set" -> parseSet();
            case "reset" -> new Reset(tokens.accept("all") ? null : parseParameterName());
            case "show" -> parseShow();
            case "discard" -> {
                if (tokens.acceptAnyOf("temp", "temporary")) {
                    yield new SessionStatement.DiscardTemp();
                }
                tokens.expect("all");
                yield new DiscardAll();
            }
            case "deallocate" -> {
                tokens.accept("prepare");
                yield new Deallocate(parseNameUnless("all"));
            }
            case "declare" -> parseDeclare();
            case "fetch", "move" -> parseFetch(keyword.equals("move"));
            case "close" -> new CloseCursor(parseNameUnless("all"));
            case "unlisten" -> {
                parseNameUnless("*");
                yield new Unlisten();
            }
            default -> null;
        };
    }

    private Statement parseTransactionEnd(boolean isCommit) {
        tokens.acceptAnyOf("work", "transaction");
        if (!isCommit && tokens.accept("to")) {
            return new RollbackToSavepoint(parseSavepointName());
        }
        boolean isChained = !tokens.accept("and", "no", "chain") && tokens.accept("and", "chain");
        return isCommit ? new Commit(isChained) : new Rollback(isChained);
    }

    private String parseSavepointName() {
        tokens.accept("savepoint");
        return readSavepointName();
    }

    /** PostgreSQL truncates a name to this length too. */
    private String readSavepointName() {
        return UserText.truncateText(tokens.readIdentifier().text(), 63);
    }

    private List<TransactionMode> parseTransactionModes() {
        List<TransactionMode> modes = new ArrayList<>();
        while (!tokens.isStatementEnd(0)) {
            tokens.accept(",");
            modes.add(tokens.readConstant(TransactionMode.values()));
        }
        return List.copyOf(modes);
    }

    private Statement parseSet() {
        boolean isLocal = !tokens.accept("session") && tokens.accept("local");
        boolean isSessionDefault = tokens.accept("characteristics", "as", "transaction");
        if (isSessionDefault || tokens.accept("transaction")) {
            return new SetTransaction(parseTransactionModes(), isSessionDefault);
        }
        String name = parseParameterName();
        tokens.acceptAnyOf("to", "=");
        if (tokens.acceptAnyOf("default", "local")) {
            return new SetParameter(name, null, isLocal);
        }
        if (name.equals("timezone") && tokens.accept("interval")) {
            return new SetParameter(name, parseZoneInterval(), isLocal);
        }
        List<String> values =
                tokens.readList(name.equals("search_path") ? this::readPathElement : tokens::readOptionValue);
        return new SetParameter(name, String.join(", ", values), isLocal);
    }

    /** A quoted name is one schema, whereas a string is a list of schemas. */
    private String readPathElement() {
        return tokens.peek().kind() == Kind.QUOTED_NAME
                ? SqlIdentifiers.quoteName(tokens.readToken().text())
                : tokens.readOptionValue();
    }

    /** Returns the POSIX zone for {@code '+05:30' HOUR TO MINUTE}, whose offset has the opposite sign. */
    private String parseZoneInterval() {
        if (!tokens.peek().text().matches("[+-]?\\d\\d?:\\d\\d")) {
            throw tokens.createError("The interval of a time zone must have the form '+05:30'");
        }
        String offset = tokens.readText(Kind.STRING);
        tokens.accept("hour", "to", "minute");
        String magnitude = offset.replaceFirst("[+-]", "");
        return offset.startsWith("-") ? "<-" + magnitude + ">+" + magnitude : "<+" + magnitude + ">-" + magnitude;
    }

    private Statement parseShow() {
        Position position = tokens.getPosition();
        if (tokens.accept("tables")) {
            return new ShowTables();
        }
        if (tokens.accept("all")) {
            return Parser.parseStatement(
                            "SELECT name, concat(setting, CASE WHEN setting <> '0' THEN unit END) AS setting, short_desc AS description FROM pg_catalog.pg_settings ORDER BY lower(name)")
                    .syntax();
        }
        String name = parseParameterName();
        SqlExpression value = new FunctionCall(position, "current_setting", List.of(new StringLiteral(position, name)));
        String columnName = switch (name) {
            case "timezone" -> "TimeZone";
            case "datestyle" -> "DateStyle";
            case "intervalstyle" -> "IntervalStyle";
            default -> name;
        };
        return new Query(new Select(
                position, List.of(new SelectItem(value, new Identifier(position, columnName))), List.of(), null));
    }

    private String parseParameterName() {
        if (tokens.accept("time", "zone")) {
            return "timezone";
        }
        if (tokens.accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        }
        if (tokens.accept("schema")) {
            return "search_path";
        }
        return tokens.accept("names")
                ? "client_encoding"
                : tokens.readQualifiedName().toString().toLowerCase(Locale.ROOT);
    }

    private @Nullable String parseNameUnless(String keyword) {
        return tokens.accept(keyword) ? null : tokens.readLabel().text();
    }

    private Statement parseDeclare() {
        String name = tokens.readLabel().text();
        boolean isBinary = tokens.accept("binary");
        tokens.acceptAnyOf("insensitive", "asensitive");
        if (tokens.startsWith("scroll")) {
            throw createScrollError();
        }
        tokens.accept("no", "scroll");
        tokens.expect("cursor");
        boolean isHoldable = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
        tokens.expect("for");
        Position start = tokens.getPosition();
        return new DeclareCursor(name, queries.parseQuery(), tokens.getTextFrom(start), isBinary, isHoldable);
    }

    private Statement parseFetch(boolean discardsRows) {
        tokens.acceptAnyOf("next", "forward");
        if (tokens.peek().isAnyOf("prior", "first", "last", "absolute", "relative", "backward", "-")) {
            throw createScrollError();
        }
        long rowCount = 1;
        if (tokens.accept("all")) {
            rowCount = Long.MAX_VALUE;
        } else if (tokens.peek().kind() == Kind.NUMBER) {
            if (!tokens.peek().text().matches("[1-9]\\d{0,17}")) {
                throw tokens.getPosition()
                        .createError(
                                ErrorCode.UNSUPPORTED,
                                "The row count is " + tokens.peek().text()
                                        + ", expected a positive integer with up to 18 digits");
            }
            rowCount = Long.parseLong(tokens.readToken().text());
        }
        tokens.acceptAnyOf("from", "in");
        return new Fetch(tokens.readLabel().text(), rowCount, discardsRows);
    }

    private ZaffreException createScrollError() {
        return tokens.getPosition()
                .createError(ErrorCode.UNSUPPORTED, "A cursor moves only forward, with NEXT, FORWARD, ALL or a count");
    }
}
