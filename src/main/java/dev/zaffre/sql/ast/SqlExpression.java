package dev.zaffre.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression as it is written. Parentheses have no node, and a negated predicate, such as {@code NOT IN} or
 * {@code IS NOT NULL}, is a {@link Not} of the plain one.
 */
public sealed interface SqlExpression {
    Position position();

    /** The {@code text} includes a directly preceding minus sign, so that the smallest BIGINT is a literal. */
    record NumberLiteral(Position position, String text) implements SqlExpression {}

    record StringLiteral(Position position, String value) implements SqlExpression {}

    /** {@code x'00ff'}, with an even number of hexadecimal digits. */
    record BinaryLiteral(Position position, String hexDigits) implements SqlExpression {}

    record BooleanLiteral(Position position, boolean value) implements SqlExpression {}

    record NullLiteral(Position position) implements SqlExpression {}

    /** {@code $1} and the first {@code ?} have the {@code index} 0. */
    record Parameter(Position position, int index) implements SqlExpression {}

    record ColumnName(QualifiedName name) implements SqlExpression {
        @Override
        public Position position() {
            return name.position();
        }
    }

    /** {@code *} or {@code table.*}, as a select item or as the argument of {@code count}. */
    record Star(Position position, @Nullable QualifiedName table) implements SqlExpression {}

    /** {@code DEFAULT}, as a value of INSERT or UPDATE. */
    record DefaultValue(Position position) implements SqlExpression {}

    /** Has two or more operands. */
    record And(Position position, List<SqlExpression> operands) implements SqlExpression {}

    /** Has two or more operands. */
    record Or(Position position, List<SqlExpression> operands) implements SqlExpression {}

    record Not(Position position, SqlExpression operand) implements SqlExpression {}

    record UnaryOperation(Position position, String operator, SqlExpression operand) implements SqlExpression {}

    /** The {@code operator} is any symbol, such as {@code +}, {@code <=} or {@code !~*}. {@code !=} is {@code <>}. */
    record BinaryOperation(Position position, String operator, SqlExpression left, SqlExpression right)
            implements SqlExpression {}

    record IsTest(Position position, SqlExpression operand, TestedValue value) implements SqlExpression {}

    record IsDistinct(Position position, SqlExpression left, SqlExpression right) implements SqlExpression {}

    record Between(Position position, SqlExpression operand, SqlExpression low, SqlExpression high, boolean isSymmetric)
            implements SqlExpression {}

    record Like(
            Position position,
            LikeKind kind,
            SqlExpression operand,
            SqlExpression pattern,
            @Nullable SqlExpression escape)
            implements SqlExpression {}

    record InList(Position position, SqlExpression operand, List<SqlExpression> values) implements SqlExpression {}

    /** {@code operand operator ANY (query)} or ALL. {@code IN (query)} is {@code = ANY}. */
    record QuantifiedSubquery(Position position, String operator, boolean isAll, SqlExpression operand, Query query)
            implements SqlExpression {}

    /** {@code operand operator ANY (array)} or ALL. */
    record QuantifiedArray(
            Position position, String operator, boolean isAll, SqlExpression operand, SqlExpression array)
            implements SqlExpression {}

    record Exists(Position position, Query query) implements SqlExpression {}

    /** A scalar subquery. */
    record Subquery(Position position, Query query) implements SqlExpression {}

    /** With an {@code operand}, each clause's condition is a value that is compared with it. */
    record CaseExpression(
            Position position,
            @Nullable SqlExpression operand,
            List<WhenClause> clauses,
            @Nullable SqlExpression elseResult)
            implements SqlExpression {}

    /** CAST, TRY_CAST, {@code ::}, and a typed literal such as {@code DATE '2026-01-01'} or {@code INTERVAL '3' DAY}. */
    record TypeCast(Position position, SqlExpression operand, TypeReference type, CastKind kind)
            implements SqlExpression {
        public TypeCast(Position position, SqlExpression operand, TypeReference type) {
            this(position, operand, type, CastKind.EXPLICIT);
        }
    }

    /** ASSIGNMENT converts a value to the type of the column that stores it, and accepts fewer types. */
    enum CastKind {
        EXPLICIT,
        TRY,
        ASSIGNMENT
    }

    /**
     * A call of any kind of function. The standard's keyword syntax becomes ordinary arguments: {@code extract('year', x)},
     * {@code substring(s, start, length)}, {@code position(substring, s)}, {@code btrim|ltrim|rtrim(s, characters)},
     * {@code overlay(s, replacement, start, length)}, and {@code timezone(zone, x)} for AT TIME ZONE. A keyword such as
     * {@code current_date} is a call without arguments.
     *
     * @param orderBy the ORDER BY inside the parentheses
     */
    record FunctionCall(
            QualifiedName name,
            List<SqlExpression> arguments,
            boolean isDistinct,
            List<SortItem> orderBy,
            List<SortItem> withinGroup,
            @Nullable SqlExpression filter,
            boolean ignoresNulls,
            @Nullable Window window)
            implements SqlExpression {
        public FunctionCall(Position position, String name, List<SqlExpression> arguments) {
            this(
                    new QualifiedName(position, name),
                    List.copyOf(arguments),
                    false,
                    List.of(),
                    List.of(),
                    null,
                    false,
                    null);
        }

        @Override
        public Position position() {
            return name.position();
        }
    }

    /** {@code (a, b)} or {@code ROW(a)}. */
    record RowConstructor(Position position, List<SqlExpression> fields) implements SqlExpression {}

    record ArrayConstructor(Position position, List<SqlExpression> elements) implements SqlExpression {}

    /** {@code ARRAY(query)}. */
    record ArraySubquery(Position position, Query query) implements SqlExpression {}

    /** {@code indexes} has one index, or the two inclusive bounds of a slice. */
    record Subscript(Position position, SqlExpression array, List<SqlExpression> indexes) implements SqlExpression {}

    /** {@code (operand).field}. */
    record FieldSelection(Position position, SqlExpression operand, Identifier field) implements SqlExpression {}

    record Collate(Position position, SqlExpression operand, QualifiedName collation) implements SqlExpression {}

    record WhenClause(SqlExpression condition, SqlExpression result) {}

    enum TestedValue {
        NULL,
        TRUE,
        FALSE,
        UNKNOWN
    }

    enum LikeKind {
        LIKE,
        ILIKE,
        SIMILAR_TO
    }
}
