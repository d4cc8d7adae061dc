package dev.zaffre.sql.ast;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One or more names that are separated by periods, such as {@code public.sales}. */
public record QualifiedName(List<Identifier> parts) {
    public QualifiedName(Position position, String name) {
        this(List.of(new Identifier(position, name)));
    }

    public Position position() {
        return parts.getFirst().position();
    }

    /** Returns the last part. */
    public String getSimpleName() {
        return parts.getLast().text();
    }

    /** Returns the part before the last one: the schema of a table, or the table of a column. */
    public @Nullable String findQualifier() {
        return parts.size() < 2 ? null : parts.get(parts.size() - 2).text();
    }

    public String toQuotedText() {
        return parts.stream().map(Identifier::toQuotedText).collect(joining("."));
    }

    @Override
    public String toString() {
        return parts.stream().map(Identifier::text).collect(joining("."));
    }
}
