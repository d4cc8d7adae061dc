package dev.zaffre.join;

import dev.zaffre.execution.Operator;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.execution.OperatorFactory;
import dev.zaffre.join.SelectionCache.BuildFilter;
import dev.zaffre.join.image.Image;
import dev.zaffre.join.image.LazyKeyFilter;
import org.jspecify.annotations.Nullable;

/** Creates the operators of a broadcast join. It owns {@code handle} and {@code buildFilter}. */
public record JoinOperatorFactory(
        JoinDefinition join,
        ImageHandle handle,
        @Nullable BuildFilter buildFilter,
        @Nullable LazyKeyFilter keyFilter) implements OperatorFactory {
    @Override
    public Operator createOperator(OperatorContext context) {
        return new ImageOperator(handle, image -> createJoinOperator(image, context));
    }

    @Override
    public void close() {
        if (buildFilter == null) {
            handle.close();
        } else {
            buildFilter.close(handle::close);
        }
    }

    private Operator createJoinOperator(Image image, OperatorContext context) {
        MatchFinder finder = new MatchFinder(join, image, buildFilter, keyFilter, context);
        return switch (join.node().joinType()) {
            case INNER, LEFT, LEFT_ANY -> new PairJoinOperator(join, image, finder, context);
            case SEMI, ANTI, MARK, NULL_AWARE_MARK ->
                new ExistenceJoinOperator(join.node(), image.index(), finder, context);
            case MATCHED_ROWS ->
                new MatchedRowsOperator(join.node(), image.index().getRowCount(), finder, context);
            case RUNTIME_FILTER -> throw new IllegalArgumentException("A runtime filter has no index to probe");
        };
    }
}
