package dev.zaffre.sql.binder;

import com.google.common.collect.Sets;
import dev.zaffre.common.SqlIdentifiers;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.sql.ast.FromItem.NamedTable;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.Position;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.Query;
import dev.zaffre.sql.ast.QueryBody.Select;
import dev.zaffre.sql.ast.SqlExpression.ColumnName;
import dev.zaffre.sql.ast.SqlExpression.Star;
import dev.zaffre.sql.ast.SqlExpression.TypeCast;
import dev.zaffre.sql.ast.SyntaxTrees;
import dev.zaffre.sql.parser.Parser;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites the text of a view's query so that its names denote the view's relations in the session that reads it. */
public final class ViewText {
    private record Replacement(int endOffset, String text) {}

    private final ViewBinding binding;
    private final TableResolver resolver;
    private final Query query;
    private final TreeMap<Integer, Replacement> replacementsByOffset = new TreeMap<>();

    private ViewText(Query query, ViewBinding binding, TableResolver resolver) {
        this.query = query;
        this.binding = binding;
        this.resolver = resolver;
    }

    /** Returns {@code queryText} with the qualified name of each relation that was renamed, or that {@code resolver} would not find. */
    public static String formatQuery(String queryText, @Nullable ViewBinding binding, TableResolver resolver) {
        if (binding == null
                || binding.keysByName().keySet().stream()
                        .allMatch(name -> findMovedRelation(parseName(name), binding, resolver) == null)) {
            return queryText;
        }
        ViewText view = new ViewText((Query) Parser.parseStatement(queryText).syntax(), binding, resolver);
        view.replaceTables();
        view.replaceConstants();
        StringBuilder text = new StringBuilder(queryText);
        view.replacementsByOffset
                .descendingMap()
                .forEach((offset, replacement) -> text.replace(offset, replacement.endOffset, replacement.text));
        return text.toString();
    }

    /** A renamed table gets its former name as an alias, which no schema can qualify. */
    private void replaceTables() {
        Set<Position> withReferences = findWithReferences();
        Set<Position> selectPositions = new HashSet<>();
        SyntaxTrees.findNodes(query, Select.class).forEach(select -> selectPositions.add(select.position()));
        Set<String> aliases = new HashSet<>();
        for (NamedTable table : SyntaxTrees.findNodes(query, NamedTable.class)) {
            RelationName current = findMovedRelation(table.name(), binding, resolver);
            if (current == null || withReferences.contains(table.position())) {
                continue;
            }
            String formerName = table.name().getSimpleName();
            String text = RelationConstants.formatName(current);
            // TABLE name, whose SELECT starts at the name, takes no alias.
            if (table.alias() == null
                    && !current.simpleName().equals(formerName)
                    && !selectPositions.contains(table.position())) {
                aliases.add(formerName);
                text += " " + SqlIdentifiers.quoteName(formerName);
            }
            replaceName(table.name().parts(), text);
        }
        Stream.concat(
                        SyntaxTrees.findNodes(query, ColumnName.class).stream()
                                .map(column -> column.name().parts())
                                .map(parts -> parts.subList(0, parts.size() - 1)),
                        SyntaxTrees.findNodes(query, Star.class).stream()
                                .flatMap(star -> Stream.ofNullable(star.table()))
                                .map(QualifiedName::parts))
                .filter(table ->
                        table.size() > 1 && aliases.contains(table.getLast().text()))
                .forEach(table -> replaceName(
                        table, SqlIdentifiers.quoteName(table.getLast().text())));
    }

    private void replaceConstants() {
        for (TypeCast cast : SyntaxTrees.findNodes(query, TypeCast.class)) {
            QualifiedName name = RelationConstants.findName(cast);
            RelationName current = name == null ? null : findMovedRelation(name, binding, resolver);
            if (current != null) {
                Position literal = cast.operand().position();
                replacementsByOffset.put(
                        literal.offset(),
                        new Replacement(
                                Parser.findTokenEnd(literal),
                                "'" + RelationConstants.formatName(current).replace("'", "''") + "'"));
            }
        }
    }

    private void replaceName(List<Identifier> parts, String text) {
        replacementsByOffset.put(
                parts.getFirst().position().offset(),
                new Replacement(Parser.findTokenEnd(parts.getLast().position()), text));
    }

    /** Returns the names in FROM that denote a WITH query. Without RECURSIVE, one is not visible in itself and its predecessors. */
    private Set<Position> findWithReferences() {
        Set<Position> references = new HashSet<>();
        for (Query scope : SyntaxTrees.findNodes(query, Query.class)) {
            for (int index = 0; index < scope.with().size(); index++) {
                String name = scope.with().get(index).name().text();
                references.addAll(Sets.difference(
                        findUses(scope, name),
                        findUses(scope.with().subList(0, scope.isRecursive() ? 0 : index + 1), name)));
            }
        }
        return references;
    }

    private static Set<Position> findUses(Object syntax, String simpleName) {
        return SyntaxTrees.findNodes(syntax, NamedTable.class).stream()
                .filter(table -> table.name().findQualifier() == null
                        && table.name().getSimpleName().equals(simpleName))
                .map(NamedTable::position)
                .collect(Collectors.toSet());
    }

    /** Returns the relation to which {@code name} is bound, unless {@code resolver} finds the same. */
    private static @Nullable RelationName findMovedRelation(
            QualifiedName name, ViewBinding binding, TableResolver resolver) {
        String key = binding.keysByName().get(name.toQuotedText());
        TableSchema found = resolver.findTable(name);
        return key == null || (found != null && found.name().equals(key)) ? null : RelationName.parseKey(key);
    }

    private static QualifiedName parseName(String quotedText) {
        return RelationConstants.parseName(quotedText, new Position(quotedText, 0));
    }
}
