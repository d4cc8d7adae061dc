package dev.zaffre.sql.ast;

import com.google.common.base.CaseFormat;
import java.util.List;

/** The root of a syntax tree. */
public sealed interface Statement
        permits Query,
                WriteStatement,
                SessionStatement,
                Statement.Explain,
                Statement.ShowTables,
                Statement.Describe,
                Statement.CopyTo {
    /** Returns the keywords that name this kind of statement, such as {@code CREATE TABLE}. */
    default String getCommandName() {
        return CaseFormat.UPPER_CAMEL
                .to(CaseFormat.UPPER_UNDERSCORE, getClass().getSimpleName())
                .replace('_', ' ');
    }

    record Explain(Statement statement, boolean isAnalyze) implements Statement {}

    /** {@code SHOW name} is not a node: it is the query {@code SELECT current_setting('name') AS name}. */
    record ShowTables() implements Statement {}

    record Describe(QualifiedName table) implements Statement {}

    /** The target is STDOUT. {@code COPY table (columns)} has the equivalent {@code query}. */
    record CopyTo(Query query, String queryText, List<Option> options) implements Statement {}
}
