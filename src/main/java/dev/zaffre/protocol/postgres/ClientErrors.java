package dev.zaffre.protocol.postgres;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.coordinator.query.CoordinatorStoppedException;
import dev.zaffre.sql.binder.UnknownTableException;
import dev.zaffre.sql.system.SettingException;
import dev.zaffre.storage.postgres.PostgresException;
import dev.zaffre.storage.postgres.SqlState;
import java.util.Map;
import java.util.regex.Pattern;

/** Gives each failure the SQLSTATE that a client sees. */
final class ClientErrors {
    /** An error that has crossed the network has only its code and its message, so some states follow from the latter. */
    private static final Map<Pattern, SqlState> STATES_BY_MESSAGE = Map.of(
            Pattern.compile("is NOT NULL, but a new row has NULL in it$"), SqlState.NOT_NULL_VIOLATION,
            Pattern.compile(", but a new row has a longer value$"), SqlState.STRING_TOO_LONG,
            Pattern.compile("^Cannot drop .*CASCADE"), SqlState.DEPENDENT_OBJECTS_EXIST,
            Pattern.compile("^The wait for another write exceeded lock_timeout="), SqlState.LOCK_NOT_AVAILABLE,
            Pattern.compile("^Schema .* already exists$"), SqlState.DUPLICATE_SCHEMA,
            Pattern.compile("^A table or view named .* already exists$"), SqlState.DUPLICATE_TABLE,
            Pattern.compile("; (remove it with DROP|change it with ALTER) [A-Z ]+$"), SqlState.WRONG_OBJECT_TYPE);

    private ClientErrors() {}

    static PostgresException convertFailure(Throwable failure) {
        if (failure instanceof PostgresException converted) {
            return converted;
        }
        if (failure.getCause() instanceof PostgresException wrapped) {
            return wrapped;
        }
        ZaffreException error = ZaffreException.from(failure);
        return new PostgresException(selectState(error), error.getCode() + ": " + error.getMessage(), error);
    }

    private static SqlState selectState(ZaffreException error) {
        if (error instanceof CoordinatorStoppedException) {
            return SqlState.ADMIN_SHUTDOWN;
        }
        if (error instanceof UnknownTableException) {
            return SqlState.UNDEFINED_TABLE;
        }
        if (error instanceof SettingException) {
            return error.getCode() == ErrorCode.INVALID_VALUE
                    ? SqlState.INVALID_PARAMETER_VALUE
                    : SqlState.UNDEFINED_OBJECT;
        }
        return switch (error.getCode()) {
            case INVALID_SQL ->
                error.getMessage().contains("Syntax error")
                        ? SqlState.SYNTAX_ERROR
                        : refineState(SqlState.INVALID_STATEMENT, error);
            case UNSUPPORTED -> SqlState.FEATURE_NOT_SUPPORTED;
            case ARITHMETIC_ERROR ->
                error.getMessage().contains("by zero")
                        ? SqlState.DIVISION_BY_ZERO
                        : SqlState.NUMERIC_VALUE_OUT_OF_RANGE;
            case INVALID_VALUE, INVALID_REQUEST -> refineState(SqlState.DATA_EXCEPTION, error);
            case PAGE_TOO_LARGE -> SqlState.PROGRAM_LIMIT_EXCEEDED;
            case UNAUTHENTICATED -> SqlState.INVALID_PASSWORD;
            case WRITE_CONFLICT -> SqlState.SERIALIZATION_FAILURE;
            case COMMIT_UNKNOWN -> SqlState.STATEMENT_COMPLETION_UNKNOWN;
            case FORBIDDEN, PERMISSION_DENIED -> SqlState.INSUFFICIENT_PRIVILEGE;
            case CANCELLED, QUERY_TIMEOUT, QUERY_EXPIRED -> refineState(SqlState.QUERY_CANCELED, error);
            case MEMORY_LIMIT_EXCEEDED -> SqlState.OUT_OF_MEMORY;
            case DATA_CORRUPT -> SqlState.DATA_CORRUPTED;
            case BUSY -> SqlState.INSUFFICIENT_RESOURCES;
            case DISK_FULL, STORAGE_LIMIT_EXCEEDED -> SqlState.DISK_FULL;
            default -> error.getCode().isRetryable() ? SqlState.SYSTEM_ERROR : SqlState.INTERNAL_ERROR;
        };
    }

    private static SqlState refineState(SqlState general, ZaffreException error) {
        return STATES_BY_MESSAGE.entrySet().stream()
                .filter(entry -> entry.getKey().matcher(error.getMessage()).find())
                .map(Map.Entry::getValue)
                .findAny()
                .orElse(general);
    }
}
