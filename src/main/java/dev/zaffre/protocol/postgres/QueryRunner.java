package dev.zaffre.protocol.postgres;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.SqlState;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.access.User;
import dev.zaffre.coordinator.admission.ResourceGroup;
import dev.zaffre.coordinator.query.QueryCatalog;
import dev.zaffre.coordinator.query.QueryRegistry;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.protocol.postgres.Command.QueryText;
import dev.zaffre.protocol.postgres.Command.Select;
import dev.zaffre.sql.SqlStatement;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.sql.ast.ParsedStatement;
import dev.zaffre.sql.parser.Parser;
import dev.zaffre.storage.postgres.CopyOptions;
import dev.zaffre.storage.postgres.ParameterDecoder;
import dev.zaffre.storage.postgres.PostgresException;
import dev.zaffre.table.transaction.UploadTarget;
import dev.zaffre.table.transaction.WriteTransaction;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses, describes and submits the queries of one session, under the admission limits of its user. */
final class QueryRunner {
    /** The tokens of a longer text take much heap, so only planning threads, which are few, produce them. */
    private static final int MAX_INLINE_SQL_LENGTH = 8 << 10;

    private static final int MAX_COMMAND_COUNT = 1000;

    private final QueryRegistry registry;
    private final QueryCatalog catalog;
    private final User user;
    private final WriteTransaction writes;
    private final Path uploadDirectory;
    private final SessionParameters parameters;
    private final Cancellation cancellation;
    private final CancelKeys cancelKeys;
    private final Steps steps;
    private final SendLimiter sendLimiter;

    QueryRunner(
            QueryRegistry registry,
            QueryCatalog catalog,
            User user,
            WriteTransaction writes,
            Path uploadDirectory,
            SessionParameters parameters,
            Cancellation cancellation,
            CancelKeys cancelKeys,
            Steps steps,
            SendLimiter sendLimiter) {
        this.sendLimiter = sendLimiter;
        this.steps = steps;
        this.registry = registry;
        this.catalog = catalog;
        this.user = user;
        this.writes = writes;
        this.uploadDirectory = uploadDirectory;
        this.parameters = parameters;
        this.cancellation = cancellation;
        this.cancelKeys = cancelKeys;
    }

    /** Like each method with a consumer, it may add a step that calls the consumer. */
    void parseCommands(ByteBuffer text, Consumer<List<Command>> consumer) {
        String sql = ParameterDecoder.decodeUtf8(text, "The SQL text");
        if (sql.length() <= MAX_INLINE_SQL_LENGTH) {
            consumer.accept(parseScript(sql));
        } else {
            runPlanning(sql, () -> parseScript(sql), consumer);
        }
    }

    WriteTransaction getWrites() {
        return writes;
    }

    CopyUpload createUpload(CopyOptions options, List<Column> columns) {
        ResourceGroup group = registry.createOwner(user, 0, "COPY").group();
        return new CopyUpload(
                uploadDirectory,
                options,
                columns,
                Math.min(group.spoolLimit(), group.storageLimit()),
                registry.openClientHeap(user, "COPY buffers", /* isInteractive= */ false));
    }

    ZoneId getZone() {
        return parameters.getZone();
    }

    BindingContext readBindingContext() {
        var session = parameters.createSession(writes.findTemporarySchema());
        SqlStatement statement = new SqlStatement("", null, List.of(), Map.of(), Map.of(), session, writes, "");
        return new BindingContext(catalog.readVersions(statement), session);
    }

    void describeQuery(QueryText query, List<@Nullable Object> values, Consumer<StatementDescription> consumer) {
        SqlStatement statement = bindValues(query, values, getZone());
        runPlanning(query.sql(), () -> catalog.describeStatement(user, statement), consumer);
    }

    /** Any other error than an unknown table may depend on the values, and is left to the execution. */
    void checkRelations(QueryText query, List<@Nullable Object> values) {
        SqlStatement statement = bindValues(query, values, getZone());
        runPlanning(
                query.sql(),
                () -> {
                    try {
                        return Optional.of(catalog.describeStatement(user, statement));
                    } catch (ZaffreException e) {
                        if (e.getSqlState() == SqlState.UNDEFINED_TABLE) {
                            throw e;
                        }
                        return Optional.empty();
                    }
                },
                _ -> {});
    }

    void bindUpload(QueryText query, Consumer<UploadTarget> consumer) {
        SqlStatement statement = bindValues(query, List.of(), getZone());
        runPlanning(query.sql(), () -> catalog.bindUpload(user, statement), consumer);
    }

    /** Adds the step that passes the admitted query to {@code resultConsumer}. */
    void startQuery(
            Command command, List<@Nullable Object> values, ZoneId literalZone, Consumer<ResultCursor> resultConsumer) {
        if (command instanceof Select select) {
            select.settingCalls().forEach(call -> SettingCalls.applyCall(call, values, parameters));
        }
        BackendSignal signal = command instanceof Select select ? select.signal() : null;
        if (signal == null) {
            submitQuery(bindValues(command.findQuery().orElseThrow(), values, literalZone), resultConsumer);
            return;
        }
        submitQuery(
                bindValues(signal.pidQuery(), values, literalZone),
                pidRows -> pidRows.readFirstColumn(BackendSignal.MAX_SESSION_COUNT, pids -> {
                    List<@Nullable String> outcomes = new ArrayList<>();
                    pids.forEach(pid -> outcomes.add(
                            pid instanceof Number number
                                    ? String.valueOf(
                                            cancelKeys.signalSessions(number.intValue(), user, signal.terminates()))
                                    : null));
                    submitQuery(bindValues(signal.createResultQuery(outcomes), values, literalZone), resultConsumer);
                }));
    }

    private void submitQuery(SqlStatement statement, Consumer<ResultCursor> resultConsumer) {
        addResultStep(
                registry.submitQuery(user, /* connection= */ hashCode(), statement, /* retainsRows= */ false),
                query -> resultConsumer.accept(
                        new ResultCursor(query, cancellation, steps, sendLimiter, () -> registry.deleteQuery(query))));
    }

    /** Returns at least one command. */
    private static List<Command> parseScript(String sql) {
        List<ParsedStatement> statements = Parser.parseScript(sql);
        if (statements.size() > MAX_COMMAND_COUNT) {
            throw new PostgresException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "The text has more than " + MAX_COMMAND_COUNT + " statements");
        }
        return statements.isEmpty()
                ? List.of(new Command.EmptyCommand())
                : statements.stream().map(Command::from).toList();
    }

    /** A client may bind more values than the text uses. */
    private SqlStatement bindValues(QueryText query, List<@Nullable Object> values, ZoneId literalZone) {
        List<Literal> scalars = new ArrayList<>();
        Map<Integer, List<Literal>> arraysByIndex = new HashMap<>();
        Map<Integer, Type> declaredTypes = new HashMap<>();
        for (Object parameter : values.subList(0, query.parameterCount())) {
            if (parameter instanceof DeclaredValue declared) {
                declaredTypes.put(scalars.size(), declared.type());
            }
            Object value = DeclaredValue.unwrapValue(parameter);
            if (value instanceof List<?> elements) {
                arraysByIndex.put(
                        scalars.size(),
                        elements.stream().map(SqlStatement::toLiteral).toList());
            }
            scalars.add(SqlStatement.toLiteral(value instanceof List ? null : value));
        }
        ArrayDecoder.checkValueCount(scalars.size()
                + arraysByIndex.values().stream().mapToInt(List::size).sum());
        var session = parameters.createSession(writes.findTemporarySchema()).withLiteralZone(literalZone);
        return new SqlStatement(
                query.sql(),
                query.syntax(),
                scalars,
                arraysByIndex,
                declaredTypes,
                session,
                writes,
                query.commentedSql());
    }

    private <T> void runPlanning(String sql, Supplier<T> task, Consumer<T> consumer) {
        addResultStep(registry.submitPlanning(user, sql, task), consumer);
    }

    private <T> void addResultStep(CompletableFuture<T> future, Consumer<T> consumer) {
        steps.addStepAfter(cancellation.watchFuture(future), () -> consumer.accept(cancellation.takeResult(future)));
    }
}
