package dev.zaffre.protocol.postgres;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Type;
import dev.zaffre.common.SqlState;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.protocol.postgres.Command.QueryText;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.sql.binder.ParameterDescription;
import dev.zaffre.storage.postgres.ParameterDecoder;
import dev.zaffre.storage.postgres.PostgresException;
import dev.zaffre.storage.postgres.PostgresType;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A parsed command, and the types that its client knows of its parameters and columns. */
final class PreparedStatement {
    private static final int UNSPECIFIED_OID = 0;
    private static final int UNKNOWN_OID = 705;
    private static final long PARAMETER_BYTES = 32;

    private final Command command;
    private final List<Integer> declaredOids;
    private final long byteCount;
    /** The zone of the session when it prepared the statement. */
    private final ZoneId literalZone;
    /** The declared types and, once the statement is described, the inferred ones. */
    private List<Integer> parameterOids;
    /** The context in which the types were last inferred. */
    private @Nullable BindingContext inferenceContext;

    private boolean areParametersDescribed;
    private DescribedColumns describedColumns = DescribedColumns.of(List.of());

    PreparedStatement(Command command, List<Integer> oids, int textLength, ZoneId literalZone) {
        this.literalZone = literalZone;
        this.command = command;
        int parameterCount = Math.max(
                oids.size(), command.findQuery().map(QueryText::parameterCount).orElse(0));
        declaredOids = IntStream.range(0, parameterCount)
                .mapToObj(index ->
                        index < oids.size() && oids.get(index) != UNKNOWN_OID ? oids.get(index) : UNSPECIFIED_OID)
                .toList();
        parameterOids = declaredOids;
        byteCount = textLength + PARAMETER_BYTES * parameterCount;
    }

    /** Returns a statement for {@code query}, which has the parameters of this one. */
    PreparedStatement copyWithQuery(QueryText query) {
        return new PreparedStatement(
                new Command.Select(query), parameterOids, query.sql().length(), literalZone);
    }

    Command getCommand() {
        return command;
    }

    List<Integer> getParameterOids() {
        return parameterOids;
    }

    ZoneId getLiteralZone() {
        return literalZone;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns whether there are parameters, and neither this statement nor one of its portals has been described. */
    boolean hasUndescribedParameters() {
        return !parameterOids.isEmpty() && !areParametersDescribed && describedColumns.columnCount() == 0;
    }

    boolean hasUntypedBinaryParameter(Formats formats) {
        formats.checkCount(parameterOids.size());
        return IntStream.range(0, parameterOids.size())
                .anyMatch(index -> parameterOids.get(index) == UNSPECIFIED_OID && formats.isBinary(index));
    }

    /** Gives each parameter without a declared type that of its context, and passes the query's columns to {@code consumer}. */
    void describeQuery(QueryRunner runner, Consumer<List<Column>> consumer) {
        BindingContext context = declaredOids.contains(UNSPECIFIED_OID) ? runner.readBindingContext() : null;
        inferOids(runner, oids -> {
            parameterOids = oids;
            inferenceContext = context;
            areParametersDescribed = true;
            describeWithTypes(runner, oids, StatementDescription::columns, consumer);
        });
    }

    /** Adds the step that fails if a query or a change of rows names an unknown table. As in PostgreSQL, no other statement is checked. */
    void checkRelations(QueryRunner runner) {
        if (command instanceof Command.Select
                || (command instanceof Command.Write write
                        && write.commandName().matches("INSERT|UPDATE|DELETE|MERGE"))) {
            runner.checkRelations(
                    command.findQuery().orElseThrow(), addDeclaredTypes(createNulls(declaredOids), declaredOids));
        }
    }

    /** Passes a list for each array. A text value without a type stays a string, which takes the type of its context. */
    void decodeValues(
            List<? extends @Nullable ByteBuffer> encodedValues,
            Formats formats,
            QueryRunner runner,
            Consumer<List<@Nullable Object>> consumer) {
        if (encodedValues.size() != parameterOids.size()) {
            throw new PostgresException(
                    SqlState.PROTOCOL_VIOLATION,
                    "Bind has %d parameter values, expected %d".formatted(encodedValues.size(), parameterOids.size()));
        }
        Consumer<List<Integer>> decoder = oids ->
                consumer.accept(addDeclaredTypes(decodeValues(encodedValues, formats, oids, runner.getZone()), oids));
        revalidateInferredTypes(runner, () -> {
            if (hasUntypedBinaryParameter(formats)) {
                inferOids(runner, decoder);
            } else {
                decoder.accept(parameterOids);
            }
        });
    }

    private List<@Nullable Object> decodeValues(
            List<? extends @Nullable ByteBuffer> encodedValues, Formats formats, List<Integer> oids, ZoneId zone) {
        List<@Nullable Object> values = createNulls(oids);
        for (int index = 0; index < values.size(); index++) {
            ByteBuffer bytes = encodedValues.get(index);
            if (bytes != null) {
                values.set(index, decodeValue(index, oids.get(index), formats.isBinary(index), bytes, zone));
            } else if (values.get(index) instanceof List) {
                // Another inferred type follows from the context again, but a context of text leaves a NULL untyped.
                boolean isInferredText = declaredOids.get(index) == UNSPECIFIED_OID
                        && oids.get(index) == PostgresType.TEXT.getArrayOid();
                values.set(index, isInferredText ? DeclaredValue.wrapValue(oids.get(index), null) : null);
            }
        }
        return values;
    }

    /** Unlike a scalar, an array cannot take the type of its context again, so an inferred one keeps its type in {@code oids} too. */
    private List<@Nullable Object> addDeclaredTypes(List<@Nullable Object> values, List<Integer> oids) {
        for (int index = 0; index < values.size(); index++) {
            if (declaredOids.get(index) != UNSPECIFIED_OID || values.get(index) instanceof List) {
                values.set(index, DeclaredValue.wrapValue(oids.get(index), values.get(index)));
            }
        }
        return values;
    }

    /** With parameters, a column's scale can depend on their values, and pgjdbc rounds to a scale that it was told. */
    boolean hasFixedScales() {
        return parameterOids.isEmpty();
    }

    void setDescribedColumns(List<Column> columns) {
        describedColumns = DescribedColumns.of(columns);
    }

    /** Throws if the client would misread {@code columns}, because a table or a parameter's type has changed them. */
    void checkColumns(List<Column> columns, Formats formats) {
        formats.checkCount(columns.size());
        if (!describedColumns.matchesColumns(columns, hasFixedScales())) {
            throw PostgresException.createStaleStatementError("The result no longer has the described columns");
        }
    }

    private void revalidateInferredTypes(QueryRunner runner, Runnable continuation) {
        BindingContext context = parameterOids.equals(declaredOids) ? null : runner.readBindingContext();
        if (context == null || context.isSameAs(requireNonNull(inferenceContext))) {
            continuation.run();
            return;
        }
        inferOids(runner, oids -> {
            if (!oids.equals(parameterOids)) {
                throw PostgresException.createStaleStatementError("The parameters no longer have the described types");
            }
            inferenceContext = context;
            continuation.run();
        });
    }

    private void inferOids(QueryRunner runner, Consumer<List<Integer>> consumer) {
        if (declaredOids.contains(UNSPECIFIED_OID)) {
            describeWithTypes(
                    runner,
                    declaredOids,
                    StatementDescription::parameters,
                    descriptions -> consumer.accept(completeOids(descriptions)));
        } else {
            consumer.accept(declaredOids);
        }
    }

    /** Passes an empty list if the command has no query. */
    private <T> void describeWithTypes(
            QueryRunner runner,
            List<Integer> oids,
            Function<StatementDescription, List<T>> selectList,
            Consumer<List<T>> consumer) {
        command.findQuery()
                .ifPresentOrElse(
                        query -> runner.describeQuery(
                                query,
                                addDeclaredTypes(createNulls(oids), oids),
                                description -> consumer.accept(selectList.apply(description))),
                        () -> consumer.accept(List.of()));
    }

    /** A parameter that the statement does not use is text. */
    private List<Integer> completeOids(List<ParameterDescription> descriptions) {
        List<Integer> oids = new ArrayList<>(declaredOids);
        for (int index = 0; index < oids.size(); index++) {
            if (oids.get(index) == UNSPECIFIED_OID) {
                oids.set(
                        index,
                        index < descriptions.size() ? getOid(descriptions.get(index)) : PostgresType.TEXT.getOid());
            }
        }
        return oids;
    }

    /**
     * An operand of {@code ||} is described as an element, because asyncpg cannot send most arrays. An element that is decoded as a
     * string would be parsed as an array, so its operand is described as one.
     */
    private static int getOid(ParameterDescription description) {
        boolean hasArrayType = description.type().isArray();
        Type scalarType = hasArrayType ? description.type().getElementType() : description.type();
        PostgresType type = scalarType.equals(Type.UUID) ? PostgresType.UUID : PostgresType.from(scalarType);
        boolean isElement =
                description.acceptsElement() && !type.getParameterType().equals(Type.VARCHAR);
        return description.isArray() || (hasArrayType && !isElement) ? type.getArrayOid() : type.getOid();
    }

    /** In ANY and ALL, a NULL array is equivalent to one whose only element is NULL. */
    private static List<@Nullable Object> createNulls(List<Integer> oids) {
        List<@Nullable Object> values = new ArrayList<>();
        for (int oid : oids) {
            Optional<PostgresType> scalarType =
                    oid == UNSPECIFIED_OID ? Optional.of(PostgresType.TEXT) : PostgresType.findByOid(oid);
            Optional<PostgresType> type = scalarType.or(() -> PostgresType.findByArrayOid(oid));
            Literal value = new Literal(type.orElse(PostgresType.TEXT).getParameterType(), null);
            values.add(type.equals(scalarType) ? value : List.of(value));
        }
        return values;
    }

    private static Object decodeValue(int index, int oid, boolean isBinary, ByteBuffer bytes, ZoneId zone) {
        Optional<PostgresType> elementType = PostgresType.findByArrayOid(oid);
        return elementType.isPresent()
                ? ArrayDecoder.decodeArray(index, elementType.get(), isBinary, bytes, zone)
                : ParameterDecoder.decodeValue(
                        index, oid == UNSPECIFIED_OID ? PostgresType.TEXT.getOid() : oid, isBinary, bytes, zone);
    }
}
