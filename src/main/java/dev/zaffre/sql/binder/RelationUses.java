package dev.zaffre.sql.binder;

import static java.util.stream.Collectors.joining;

import dev.zaffre.plan.PlainView;
import dev.zaffre.plan.TableSchema;
import dev.zaffre.sql.ast.Identifier;
import dev.zaffre.sql.ast.QualifiedName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Resolves the tables and views that one pass over a statement names, also inside views, and records them. */
public final class RelationUses {
    private final TableResolver resolver;
    private final Map<String, String> keysByName = new HashMap<>();
    private final Set<String> storedTableKeys = new HashSet<>();
    private boolean hasPlainView;

    /** The view whose query is being bound. */
    private @Nullable PlainView view;

    RelationUses(TableResolver resolver) {
        this.resolver = resolver;
    }

    /** Returns the {@link PlainView#keysByName} of the statement's own text. */
    public Map<String, String> getKeysByName() {
        return keysByName;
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
        if (view == null) {
            return resolver.findTable(name);
        }
        String key = view.keysByName().get(formatName(name));
        return key == null ? null : resolver.findByKey(key, name);
    }

    void addName(QualifiedName name, TableSchema table) {
        if (view == null) {
            keysByName.put(formatName(name), table.name());
        }
    }

    void addTable(TableSchema table) {
        if (table.lookupKey() == null) {
            storedTableKeys.add(table.name());
        }
    }

    QueryResult bindInside(PlainView definition, Supplier<QueryResult> binding) {
        PlainView outer = view;
        view = definition;
        hasPlainView = true;
        try {
            return binding.get();
        } finally {
            view = outer;
        }
    }

    private static String formatName(QualifiedName name) {
        return name.parts().stream().map(Identifier::toQuotedText).collect(joining("."));
    }
}
