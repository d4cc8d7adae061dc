package dev.zaffre.sql.binder;

import dev.zaffre.common.SqlIdentifiers;
import dev.zaffre.plan.RelationName;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.ast.SqlExpression.StringLiteral;
import dev.zaffre.sql.ast.SqlExpression.TypeCast;
import org.jspecify.annotations.Nullable;

/** Reads and writes constants such as {@code 'sales'::regclass}, which name a relation as FROM does. */
final class RelationConstants {
    private RelationConstants() {}

    /** Returns null unless {@code node} is such a constant. */
    static @Nullable QualifiedName findName(SqlExpression node) {
        if (!(node instanceof TypeCast cast
                && cast.type().name().equals("regclass")
                && !cast.type().isArray()
                && cast.operand() instanceof StringLiteral text)) {
            return null;
        }
        try {
            return parseName(text.value(), text.position());
        } catch (IllegalArgumentException _) {
            // It may be the digits of an OID.
            return null;
        }
    }

    /** Throws IllegalArgumentException unless {@code text} is a name. */
    static QualifiedName parseName(String text, Position position) {
        return new QualifiedName(SqlIdentifiers.parseName(text).stream()
                .map(part -> new Identifier(position, part))
                .toList());
    }

    static TypeCast replaceName(TypeCast constant, RelationName name) {
        return new TypeCast(
                constant.position(),
                new StringLiteral(constant.operand().position(), formatName(name)),
                constant.type(),
                constant.kind());
    }

    /** Returns the SQL that denotes {@code name} under any search path. */
    static String formatName(RelationName name) {
        return SqlIdentifiers.quoteName(name.schemaName()) + "." + SqlIdentifiers.quoteName(name.simpleName());
    }
}
