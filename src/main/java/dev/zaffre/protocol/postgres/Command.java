package dev.zaffre.protocol.postgres;

import static java.util.Objects.requireNonNullElse;

import dev.zaffre.common.SqlState;
import dev.zaffre.sql.ast.Option;
import dev.zaffre.sql.ast.ParsedStatement;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.SessionStatement;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.Statement;
import dev.zaffre.sql.ast.WriteStatement;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.storage.postgres.CopyOptions;
import dev.zaffre.storage.postgres.PostgresException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a session retains of a statement. A query keeps its text instead of its much larger syntax tree. */
sealed interface Command {
    static Command from(ParsedStatement statement) {

        QueryText text = new QueryText(statement.text(), statement);
        return switch (statement.syntax()) {
            case Query query ->
                SettingCalls.findCommand(text, query)
                        .or(() -> BackendSignal.findCommand(text, query))
                        .orElseGet(() -> new Select(text));
            case Statement.Explain explain
            when explain.statement() instanceof WriteStatement ->
                throw new PostgresException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "EXPLAIN of " + explain.statement().getCommandName() + " is not supported");
            case Statement.Explain _, Statement.ShowTables _, Statement.Describe _ -> new Select(text);

            case Statement.CopyTo copy ->
                new Copy(
                        new QueryText(copy.queryText(), statement), parseOptions(copy.options(), /* isInput= */ false));
            case WriteStatement write -> Write.from(text, write);
            case SessionStatement.DeclareCursor cursor ->
                new Declare(
                        cursor.name(),
                        new QueryText(cursor.queryText(), statement),
                        cursor.isBinary(),
                        cursor.isHoldable());
            case SessionStatement other -> new SessionCommand(other);
        };
    }

    private static CopyOptions parseOptions(List<Option> options, boolean isInput) {
        Map<String, String> values = new HashMap<>();
        options.forEach(option -> values.put(option.name(), option.value()));
        return CopyOptions.from(values, isInput);
    }

    /** Returns the statement that this command submits. */
    default Optional<QueryText> findQuery() {
        return switch (this) {
            case Select select -> Optional.of(select.query());
            case Write write -> Optional.of(write.query());
            case Declare declare -> Optional.of(declare.query());
            case Copy copy -> Optional.of(copy.query());
            case SessionCommand _, EmptyCommand _ -> Optional.empty();
        };
    }

    /** Returns the name of the cursor whose rows this command returns. */
    default Optional<String> findFetchedCursor() {
        return this instanceof SessionCommand(SessionStatement.Fetch fetch) && !fetch.discardsRows()
                ? Optional.of(fetch.cursorName())
                : Optional.empty();
    }

    /** The input of the planner, which parses {@code sql} unless there is a {@code syntax}. */
    record QueryText(
            String sql, int parameterCount, @Nullable Statement syntax, String commentedSql) {
        QueryText(String sql, int parameterCount, Statement syntax) {
            this(sql, parameterCount, syntax, sql);
        }

        QueryText(String sql, ParsedStatement statement) {
            this(sql, statement.parameterCount(), null, statement.commentedText());
        }

        QueryText withSyntax(Statement newSyntax) {
            return new QueryText(sql, parameterCount, newSyntax, commentedSql);
        }
    }

    /** A statement that returns rows. The session applies the {@code settingCalls} before it starts the query. */
    record Select(
            QueryText query,
            List<SqlExpression.FunctionCall> settingCalls,
            @Nullable BackendSignal signal) implements Command {
        Select(QueryText query) {
            this(query, List.of(), null);
        }
    }

    /**
     * A statement whose result is its row count, which follows the {@code tag} if it {@code reportsRowCount}.
     *
     * @param commitsItself whether it cannot be a part of a larger transaction
     * @param isReadOnly whether it changes nothing in the cluster
     * @param inputOptions present for COPY FROM STDIN
     * @param mergeableInsert see {@link InsertBatch}
     */
    record Write(
            QueryText query,
            String commandName,
            String tag,
            boolean reportsRowCount,
            boolean createsTemporary,
            boolean commitsItself,
            boolean isReadOnly,
            @Nullable CopyOptions inputOptions,
            WriteStatement.@Nullable Insert mergeableInsert)
            implements Command {
        static final Write COMMIT = new Write(
                new QueryText("COMMIT", 0, new SessionStatement.Commit(/* isChained= */ false)),
                "COMMIT",
                "COMMIT",
                false,
                false,
                false,
                false,
                null,
                null);

        static Write from(QueryText text, WriteStatement statement) {
            String name = statement.getCommandName();
            String countedTag = switch (statement) {
                case WriteStatement.Insert _ -> "INSERT 0";
                case WriteStatement.Update _, WriteStatement.Delete _, WriteStatement.Merge _ -> name;
                case WriteStatement.CreateTableAs _, WriteStatement.CreateMaterializedView _ -> "SELECT";
                case WriteStatement.CopyFrom _, WriteStatement.CopyToUrl _ -> "COPY";
                default -> null;
            };
            return new Write(
                    text,
                    name,
                    requireNonNullElse(
                            countedTag, statement instanceof WriteStatement.Truncate ? "TRUNCATE TABLE" : name),
                    countedTag != null,
                    TableResolver.createsTemporaryRelation(statement),
                    statement instanceof WriteStatement.AlterTable alter
                            && alter.alteration() instanceof WriteStatement.SetProperties,
                    statement instanceof WriteStatement.CopyToUrl,
                    statement instanceof WriteStatement.CopyFrom copy && copy.url() == null
                            ? parseOptions(copy.options(), /* isInput= */ true)
                            : null,
                    InsertBatch.findMergeableInsert(text, statement));
        }
    }

    record Copy(QueryText query, CopyOptions options) implements Command {}

    record Declare(String cursorName, QueryText query, boolean isBinary, boolean isHoldable) implements Command {}

    record SessionCommand(SessionStatement statement) implements Command {}

    record EmptyCommand() implements Command {}
}
