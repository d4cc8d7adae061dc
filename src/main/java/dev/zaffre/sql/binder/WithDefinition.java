package dev.zaffre.sql.binder;

import dev.zaffre.plan.Expression;
import dev.zaffre.sql.ast.Query;
import org.jspecify.annotations.Nullable;

/** A WITH query and the context of its definition, in which each reference binds it. */
final class WithDefinition {
    final Query.WithQuery syntax;
    /** Under WITH RECURSIVE, it also has this query and the later ones. */
    Scope scope;

    /** See {@link RandomSeeds#getOuterRowSeed}. */
    final @Nullable Expression outerRowSeed;

    boolean isReferenced;
    boolean isBeingBound;

    /** What the query's name stands for while its recursive term is bound, until it is referenced. */
    @Nullable
    QueryResult selfReference;

    WithDefinition(Query.WithQuery syntax, Scope scope, @Nullable Expression outerRowSeed) {
        this.syntax = syntax;
        this.scope = scope;
        this.outerRowSeed = outerRowSeed;
    }
}
