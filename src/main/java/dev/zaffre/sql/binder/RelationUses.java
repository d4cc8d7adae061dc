package dev.zaffre.sql.binder;

import com.google.common.collect.Maps;
import dev.zaffre.columnar.Column;
import dev.zaffre.plan.RelationName;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.plan.ViewBinding;
import dev.zaffre.sql.ast.QualifiedName;
import dev.zaffre.sql.ast.SqlExpression;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Resolves the tables and views that one pass over a statement names, also inside views, and records them. */
public final class RelationUses {
    private final TableResolver resolver;
    private final Map<String, String> keysByName = new HashMap<>();
    private final Map<String, TableSchema> tablesByName = new HashMap<>();
    private final Set<String> storedTableKeys = new HashSet<>();
    private boolean hasPlainView;

    /** That of the view whose query is being bound. */
    private @Nullable ViewBinding binding;

    RelationUses(TableResolver resolver, @Nullable ViewBinding binding) {
        this.resolver = resolver;
        this.binding = binding;
    }

    /** Returns what the statement's own text denotes. */
    public ViewBinding createBinding(@Nullable ZoneId literalZone) {
        return new ViewBinding(
                keysByName,
                Maps.transformValues(tablesByName, ViewBinding::listColumns),
                literalZone == null ? null : literalZone.getId(),
                null);
    }

    /** Returns the stored tables on whose rows the result depends. */
    public Set<String> getStoredTableKeys() {
        return storedTableKeys;
    }

    public boolean hasPlainView() {
        return hasPlainView;
    }

    /** Inside a view, a name denotes what it did at the creation, whatever the session. */
    @Nullable
    TableSchema findTable(QualifiedName name) {
        if (binding == null) {
            return resolver.findTable(name);
        }
        String key = binding.keysByName().get(name.toQuotedText());
        return key == null ? null : resolver.findByKey(key, name);
    }

    /** Returns the columns that the relation {@code name} had at the creation of the enclosing view; absent if all are visible. */
    @Nullable
    List<Column> findBoundColumns(QualifiedName name) {
        return binding == null ? null : binding.columnsByName().get(name.toQuotedText());
    }

    /** Returns {@code node}. If that is a {@code regclass} constant inside a view, it gets the current name of its relation. */
    SqlExpression resolveRelationConstant(SqlExpression node) {
        QualifiedName name = RelationConstants.findName(node);
        TableSchema table = name == null ? null : findTable(name);
        if (name == null || table == null) {
            return node;
        }
        if (binding == null) {
            keysByName.put(name.toQuotedText(), table.name());
            return node;
        }
        return RelationConstants.replaceName((SqlExpression.TypeCast) node, RelationName.parseKey(table.name()));
    }

    void addName(QualifiedName name, TableSchema table) {
        if (binding == null) {
            keysByName.put(name.toQuotedText(), table.name());
            tablesByName.put(name.toQuotedText(), table);
        }
    }

    void addTable(TableSchema table) {
        if (table.lookupKey() == null) {
            storedTableKeys.add(table.name());
        }
    }

    QueryResult bindInside(ViewBinding inner, Supplier<QueryResult> bindQuery) {
        ViewBinding outer = binding;
        binding = inner;
        hasPlainView = true;
        try {
            return bindQuery.get();
        } finally {
            binding = outer;
        }
    }
}
