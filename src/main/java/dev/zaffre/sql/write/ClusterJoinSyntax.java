package dev.zaffre.sql.write;

import dev.zaffre.common.ZaffreException;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.SqlExpression;
import dev.zaffre.sql.binder.TableResolver;
import dev.zaffre.sql.parser.Parser;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The table property {@code cluster_join = 'dimension USING (key, ...)'}. */
public final class ClusterJoinSyntax {
    public static final String PROPERTY_NAME = "cluster_join";

    /** Its groups are the dimension and the keys. */
    public static final Pattern JOIN = Pattern.compile("(?is)(.+?)\\s+USING\\s*\\((.+)\\)");

    private ClusterJoinSyntax() {}

    /** Returns {@code text} with the dimension's key in the catalog. A name that {@code resolver} does not find stays, and counts as a key. */
    static String resolveDimension(String text, TableResolver resolver) {
        Matcher join = JOIN.matcher(text.strip());
        QualifiedName name = join.matches() ? parseName(join.group(1)) : null;
        TableSchema dimension = name == null ? null : resolver.findTable(name);
        return name == null || dimension == null || dimension.name().equalsIgnoreCase(name.toString())
                ? text
                : "%s USING (%s)"
                        .formatted(new Identifier(name.position(), dimension.name()).toQuotedText(), join.group(2));
    }

    /** Returns null for a key that is no SQL name, such as {@code schema/name}. */
    private static @Nullable QualifiedName parseName(String text) {
        try {
            return Parser.parseExpression(text) instanceof SqlExpression.ColumnName(QualifiedName name) ? name : null;
        } catch (ZaffreException _) {
            return null;
        }
    }
}
