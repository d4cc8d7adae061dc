package dev.zaffre.sql.binder;

import dev.zaffre.plan.ViewBinding;
import dev.zaffre.plan.access.Catalog;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.UniqueKeys;
import dev.zaffre.sql.optimizer.Estimator;
import dev.zaffre.sql.optimizer.PlanningContext;
import dev.zaffre.sql.view.ViewRewriter;
import org.jspecify.annotations.Nullable;

/**
 * All that the binding of one statement reads, and the {@code planning} context in which it allocates ids.
 *
 * @param binding present if the statement is the query of an existing view
 */
public record BindInputs(
        Catalog catalog,
        SystemCatalog systemCatalog,
        Session session,
        ParameterValues parameters,
        PlanningContext planning,
        ViewRewriter views,
        @Nullable ViewBinding binding) {
    public BindInputs(
            Catalog catalog,
            SystemCatalog systemCatalog,
            Session session,
            ParameterValues parameters,
            PlanningContext planning,
            ViewRewriter views) {
        this(catalog, systemCatalog, session, parameters, planning, views, null);
    }

    public ColumnRegistry columns() {
        return planning.columns();
    }

    public UniqueKeys uniqueKeys() {
        return planning.uniqueKeys();
    }

    public Estimator estimator() {
        return planning.estimator();
    }

    /** Returns the inputs of the query of an existing view, whose names denote tables of {@code sources}. */
    public BindInputs withSources(Catalog sources, @Nullable ViewBinding newBinding) {
        return new BindInputs(sources, systemCatalog, session, parameters, planning, views, newBinding);
    }
}
