package dev.zaffre.coordinator.postgres;

import dev.zaffre.columnar.Column;
import dev.zaffre.coordinator.postgres.Command.Select;
import dev.zaffre.coordinator.postgres.FrontendMessage.Bind;
import dev.zaffre.coordinator.postgres.Placeholders.Placeholder;
import dev.zaffre.sql.StatementDescription;
import dev.zaffre.sql.parser.ParameterType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A parsed command, and the types that its client knows of its parameters and columns. */
final class PreparedStatement {
    private static final int UNSPECIFIED_OID = 0;
    private static final int UNKNOWN_OID = 705;
    private static final long PARAMETER_BYTES = 32;

    private final Command command;
    private final List<Integer> parameterOids;
    private final BitSet arrayIndexes = new BitSet();
    private final long byteCount;
    private List<PostgresType> describedTypes = List.of();

    PreparedStatement(Command command, List<Integer> declaredOids, int textLength) {
        this.command = command;
        parameterOids = new ArrayList<>(declaredOids);
        parameterOids.replaceAll(oid -> oid == UNKNOWN_OID ? UNSPECIFIED_OID : oid);
        List<Placeholder> placeholders =
                command.findQuery().map(Select::placeholders).orElse(List.of());
        placeholders.forEach(this::addPlaceholder);
        byteCount = textLength + PARAMETER_BYTES * (parameterOids.size() + placeholders.size());
    }

    Command getCommand() {
        return command;
    }

    List<Integer> getParameterOids() {
        return parameterOids;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Gives each parameter without a type that of its context. */
    void inferParameterTypes(StatementDescription description) {
        List<ParameterType> types = description.parameterTypes();
        for (int index = 0; index < parameterOids.size(); index++) {
            suggestType(
                    index,
                    index < types.size() ? PostgresType.from(types.get(index).type()) : PostgresType.TEXT);
        }
    }

    /** Calls {@code describer} only if a value cannot be decoded without the type of its context. */
    List<@Nullable Object> decodeValues(Bind bind, Supplier<StatementDescription> describer) {
        if (bind.values().size() != parameterOids.size()) {
            throw SqlState.PROTOCOL_VIOLATION.createError("Bind has %d parameter values, expected %d"
                    .formatted(bind.values().size(), parameterOids.size()));
        }
        bind.valueFormats().checkCount(parameterOids.size());
        List<@Nullable Object> values = new ArrayList<>();
        for (int index = 0; index < parameterOids.size(); index++) {
            ByteBuffer bytes = bind.values().get(index);
            boolean isBinary = bind.valueFormats().isBinary(index);
            if (bytes != null
                    && parameterOids.get(index) == UNSPECIFIED_OID
                    && (isBinary || arrayIndexes.get(index) || ParameterDecoder.dependsOnType(bytes))) {
                inferParameterTypes(describer.get());
            }
            values.add(bytes == null ? null : decodeValue(index, isBinary, bytes));
        }
        return values;
    }

    void setDescribedColumns(List<Column> columns) {
        describedTypes =
                columns.stream().map(column -> PostgresType.from(column.type())).toList();
    }

    /** Throws if the client would misread {@code columns}, because a table or a parameter's type has changed them. */
    void checkColumns(List<Column> columns, Formats formats) {
        formats.checkCount(columns.size());
        boolean isCompatible = describedTypes.size() == columns.size()
                && IntStream.range(0, columns.size())
                        .allMatch(index -> !formats.isBinary(index)
                                || describedTypes.get(index)
                                        == PostgresType.from(columns.get(index).type()));
        if (!describedTypes.isEmpty() && !isCompatible) {
            throw SqlState.FEATURE_NOT_SUPPORTED.createError("The result no longer has the described types "
                    + describedTypes + "; prepare the statement again, or cast its parameters");
        }
    }

    private Object decodeValue(int index, boolean isBinary, ByteBuffer bytes) {
        int oid = parameterOids.get(index) == UNSPECIFIED_OID
                ? getOid(index, PostgresType.TEXT)
                : parameterOids.get(index);
        if (!arrayIndexes.get(index)) {
            return ParameterDecoder.decodeValue(index, oid, isBinary, bytes);
        }
        PostgresType elementType = PostgresType.findByArrayOid(oid)
                .orElseThrow(() -> SqlState.FEATURE_NOT_SUPPORTED.createError(
                        "Parameter $%d has the type with OID %d, expected a supported array"
                                .formatted(index + 1, oid)));
        return ArrayDecoder.decodeArray(index, elementType, isBinary, bytes);
    }

    private void addPlaceholder(Placeholder placeholder) {
        while (parameterOids.size() <= placeholder.index()) {
            parameterOids.add(UNSPECIFIED_OID);
        }
        if (placeholder.isArray()) {
            arrayIndexes.set(placeholder.index());
        }
        if (placeholder.isZoned()) {
            suggestType(placeholder.index(), PostgresType.TIMESTAMPTZ);
        }
    }

    private int getOid(int index, PostgresType type) {
        return arrayIndexes.get(index) ? type.getArrayOid() : type.getOid();
    }

    private void suggestType(int index, PostgresType type) {
        if (parameterOids.get(index) == UNSPECIFIED_OID) {
            parameterOids.set(index, getOid(index, type));
        }
    }
}
