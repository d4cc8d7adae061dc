package dev.zaffre.common;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SQLSTATE codes that clients see. */
public enum SqlState {
    PROTOCOL_VIOLATION("08P01"),
    FEATURE_NOT_SUPPORTED("0A000"),
    DATA_EXCEPTION("22000"),
    NUMERIC_VALUE_OUT_OF_RANGE("22003"),
    DIVISION_BY_ZERO("22012"),
    CHARACTER_NOT_IN_REPERTOIRE("22021"),
    INVALID_PARAMETER_VALUE("22023"),
    INVALID_TEXT_REPRESENTATION("22P02"),
    INVALID_BINARY_REPRESENTATION("22P03"),
    BAD_COPY_FILE_FORMAT("22P04"),
    STRING_TOO_LONG("22001"),
    NOT_NULL_VIOLATION("23502"),
    DEPENDENT_OBJECTS_EXIST("2BP01"),
    DUPLICATE_SCHEMA("42P06"),
    DUPLICATE_TABLE("42P07"),
    WRONG_OBJECT_TYPE("42809"),
    ACTIVE_TRANSACTION("25001"),
    READ_ONLY_TRANSACTION("25006"),
    NO_ACTIVE_TRANSACTION("25P01"),
    IN_FAILED_TRANSACTION("25P02"),
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT("25P03"),
    INVALID_STATEMENT_NAME("26000"),
    INVALID_AUTHORIZATION("28000"),
    INVALID_PASSWORD("28P01"),
    INVALID_CURSOR_NAME("34000"),
    INVALID_SAVEPOINT("3B001"),
    SERIALIZATION_FAILURE("40001"),
    STATEMENT_COMPLETION_UNKNOWN("40003"),
    INVALID_STATEMENT("42000"),

    INSUFFICIENT_PRIVILEGE("42501"),
    SYNTAX_ERROR("42601"),
    UNDEFINED_OBJECT("42704"),
    UNDEFINED_TABLE("42P01"),
    DUPLICATE_CURSOR("42P03"),
    DUPLICATE_STATEMENT("42P05"),
    INSUFFICIENT_RESOURCES("53000"),
    DISK_FULL("53100"),
    OUT_OF_MEMORY("53200"),
    PROGRAM_LIMIT_EXCEEDED("54000"),
    STATEMENT_TOO_COMPLEX("54001"),
    LOCK_NOT_AVAILABLE("55P03"),
    QUERY_CANCELED("57014"),
    ADMIN_SHUTDOWN("57P01"),
    SYSTEM_ERROR("58000"),
    INTERNAL_ERROR("XX000"),
    DATA_CORRUPTED("XX001");

    private final String code;

    SqlState(String code) {
        this.code = code;
    }

    public String getCode() {
        return code;
    }

    /** Returns null if {@code code} is absent, or is one of a later release. */
    public static @Nullable SqlState findByCode(@Nullable String code) {
        return Stream.of(values())
                .filter(state -> state.code.equals(code))
                .findAny()
                .orElse(null);
    }

    /** Returns the state of an error that has no more specific one than its {@code errorCode}. */
    static SqlState getDefault(ErrorCode errorCode) {
        return switch (errorCode) {
            case INVALID_SQL -> INVALID_STATEMENT;
            case UNSUPPORTED -> FEATURE_NOT_SUPPORTED;
            case ARITHMETIC_ERROR -> NUMERIC_VALUE_OUT_OF_RANGE;
            case INVALID_VALUE, INVALID_REQUEST -> DATA_EXCEPTION;
            case PAGE_TOO_LARGE -> PROGRAM_LIMIT_EXCEEDED;
            case UNAUTHENTICATED -> INVALID_PASSWORD;
            case WRITE_CONFLICT -> SERIALIZATION_FAILURE;
            case COMMIT_UNKNOWN -> STATEMENT_COMPLETION_UNKNOWN;
            case FORBIDDEN, PERMISSION_DENIED -> INSUFFICIENT_PRIVILEGE;
            case CANCELLED, QUERY_TIMEOUT, QUERY_EXPIRED -> QUERY_CANCELED;
            case MEMORY_LIMIT_EXCEEDED -> OUT_OF_MEMORY;
            case DATA_CORRUPT -> DATA_CORRUPTED;
            case BUSY -> INSUFFICIENT_RESOURCES;
            case DISK_FULL, STORAGE_LIMIT_EXCEEDED -> DISK_FULL;
            default -> errorCode.isRetryable() ? SYSTEM_ERROR : INTERNAL_ERROR;
        };
    }
}
