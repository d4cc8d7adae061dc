package dev.zaffre.sql.binder;

import dev.zaffre.plan.Catalog;
import dev.zaffre.sql.function.Session;
import dev.zaffre.sql.logical.ColumnRegistry;
import dev.zaffre.sql.logical.UniqueKeys;
import dev.zaffre.sql.optimizer.Estimator;
import dev.zaffre.sql.view.ViewRewriter;

/** All that the binding of one statement reads, and the {@code columns} in which it allocates ids. */
public record BindInputs(
        Catalog catalog,
        SystemCatalog systemCatalog,
        Session session,
        ParameterValues parameters,
        ColumnRegistry columns,
        UniqueKeys uniqueKeys,
        Estimator estimator,
        ViewRewriter views) {}
