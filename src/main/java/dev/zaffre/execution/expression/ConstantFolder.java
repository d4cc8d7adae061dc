package dev.zaffre.execution.expression;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.BatchBuilder;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.Layout;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.common.Cancellation;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.LiteralRows;
import dev.zaffre.plan.PlanningBudget;
import dev.zaffre.plan.ScalarFunction;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Evaluates expressions without a table's rows, for the planner. */
public final class ConstantFolder {
    private static final long MEMORY_LIMIT = 64L << 20;
    private static final int BATCH_ROW_COUNT = 1_024;

    /** The heap for each byte of a string: its copy, and two buffers of UTF-16 or hexadecimal digits. */
    private static final long STRING_EXPANSION_RATIO = 5;
    /** A new pool for each evaluation would schedule a timer each time. */
    private static final ThreadLocal<MemoryPool> POOLS =
            ThreadLocal.withInitial(() -> new MemoryPool("constant folding", MEMORY_LIMIT));

    private static final ScopedValue<CastEvaluators> CAST_EVALUATORS = ScopedValue.newInstance();

    private ConstantFolder() {}

    /** Returns the result of {@code planning}, whose casts of literals share their evaluators. */
    public static <T> T reuseCastEvaluators(Supplier<T> planning) {
        if (CAST_EVALUATORS.isBound()) {
            return planning.get();
        }
        MemoryPool pool = POOLS.get();
        try (MemoryContext memory = pool.createContext()) {
            return ScopedValue.where(CAST_EVALUATORS, new CastEvaluators(memory))
                    .call(planning::get);
        } finally {
            pool.trim();
        }
    }

    /** Returns the value of {@code expression}, or throws the {@link ZaffreException} that execution would throw. */
    public static Literal evaluate(Expression expression) {
        Literal cast = CAST_EVALUATORS.isBound() ? CAST_EVALUATORS.get().tryEvaluate(expression) : null;
        if (cast != null) {
            return cast;
        }
        MemoryPool pool = POOLS.get();
        try (MemoryContext memory = pool.createContext()) {
            Vector result = Evaluator.create(expression, memory).evaluate(new Batch(1, List.of()));
            if (result.getLayout() == Layout.STRING && !result.isNull(0)) {
                PlanningBudget.chargeBytes(STRING_EXPANSION_RATIO * result.getStringLength(0));
            }
            return Literal.of(expression.type(), JavaValues.get(result, 0));
        } finally {
            pool.trim();
        }
    }

    public static Literal castLiteral(Literal value, Type type) {
        return evaluate(new Expression.Call(ScalarFunction.CAST, List.of(value), type));
    }

    /** Passes the value of {@code expression} for each of {@code rows} to {@code consumer}. It holds one batch at a time. */
    public static void evaluateRows(
            Expression expression, List<Type> types, Iterator<List<Literal>> rows, Consumer<Literal> consumer) {
        MemoryPool pool = POOLS.get();
        try (MemoryContext memory = pool.createContext()) {
            Evaluator evaluator = Evaluator.create(expression, memory);
            BatchBuilder builder = new BatchBuilder(types, memory);
            while (rows.hasNext()) {
                Cancellation.throwIfCancelled();
                Batch batch = LiteralRows.readBatch(rows, builder, BATCH_ROW_COUNT);
                Vector results = evaluator.evaluate(batch);
                for (int row = 0; row < batch.rowCount(); row++) {
                    consumer.accept(Literal.of(expression.type(), JavaValues.get(results, row)));
                }
            }
        } finally {
            pool.trim();
        }
    }

    /** Returns each index below {@code count} for which {@code predicate} is true if its one column stores {@code first + index * step}. */
    public static BitSet findMatches(Expression predicate, Type columnType, long first, long step, int count) {
        return findMatches(predicate, count, memory -> {
            Buffer values = memory.allocate(8L * count);
            for (int index = 0; index < count; index++) {
                values.setLong(index, first + index * step);
            }
            return new Vector(columnType, values, null, null);
        });
    }

    /** Returns the index of each of {@code values} for which {@code predicate} is true if its one column has that value. */
    public static BitSet findMatches(Expression predicate, Type columnType, List<Literal> values) {
        return findMatches(predicate, values.size(), memory -> {
            VectorBuilder column = new VectorBuilder(columnType, memory);
            values.forEach(value -> JavaValues.append(column, value.getValue()));
            return column.build();
        });
    }

    private static BitSet findMatches(Expression predicate, int count, Function<MemoryContext, Vector> createColumn) {
        MemoryPool pool = POOLS.get();
        try (MemoryContext memory = pool.createContext()) {
            Vector results =
                    Evaluator.create(predicate, memory).evaluate(new Batch(count, List.of(createColumn.apply(memory))));
            BitSet matches = new BitSet(count);
            for (int index = 0; index < count; index++) {
                matches.set(index, !results.isNull(index) && results.getLong(index) != 0);
            }
            return matches;
        } finally {
            pool.trim();
        }
    }
}
