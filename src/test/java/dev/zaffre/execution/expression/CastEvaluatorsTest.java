package dev.zaffre.execution.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.columnar.Type;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.memory.MemoryPool;
import dev.zaffre.plan.Expression.Call;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.plan.ScalarFunction;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CastEvaluatorsTest {
    private static final List<Type> NUMBER_TYPES = List.of(
            Type.SMALLINT, Type.BIGINT, Type.REAL, Type.DOUBLE, Type.NUMERIC, Type.decimal(6, 2), Type.decimal(38, 20));
    private static final List<String> TEXTS =
            List.of("2024-02-29", "2023-02-29", "2024-03-31 02:30:00.5", "12", "-1.005", "x", "", "1 day", "infinity");

    /** The casts include failing ones, and more pairs of types than have an evaluator. */
    @Test
    void reusedEvaluatorsGiveTheValuesAndErrorsOfNewOnes() {
        Random random = new Random(1);
        List<Call> casts = Stream.generate(() -> createCast(random)).limit(5000).toList();

        assertThat(ConstantFolder.reuseCastEvaluators(() -> evaluateAll(casts))).isEqualTo(evaluateAll(casts));
    }

    @Test
    void furtherCastsOfTheSameTypesTakeNoMemory() {
        MemoryPool pool = new MemoryPool("test", 1 << 20);
        try (MemoryContext memory = pool.createContext()) {
            CastEvaluators evaluators = new CastEvaluators(memory);
            Call cast =
                    new Call(ScalarFunction.CAST, List.of(new Literal(Type.VARCHAR, "2024-02-29 10:00:00")), Type.DATE);
            Literal expected = new Literal(Type.DATE, "2024-02-29");
            assertThat(evaluators.tryEvaluate(cast)).isEqualTo(expected);
            long usedBytes = pool.getUsedBytes();

            for (int index = 0; index < 10_000; index++) {
                assertThat(evaluators.tryEvaluate(cast)).isEqualTo(expected);
            }
            assertThat(pool.getUsedBytes()).isEqualTo(usedBytes);
        }
    }

    private static Call createCast(Random random) {
        Literal text = new Literal(Type.VARCHAR, pickElement(random, TEXTS));
        Literal zone = new Literal(Type.VARCHAR, pickElement(random, List.of("Europe/Berlin", "Asia/Tokyo")));
        long unscaled = random.nextLong() >> random.nextInt(Long.SIZE);
        Literal number = random.nextBoolean()
                ? Literal.of(Type.BIGINT, unscaled)
                : Literal.ofDecimal(BigDecimal.valueOf(unscaled, random.nextInt(4)));
        return switch (random.nextInt(4)) {
            case 0 -> new Call(ScalarFunction.CAST, List.of(text, zone), Type.TIMESTAMPTZ);
            case 1 ->
                new Call(
                        ScalarFunction.CAST,
                        List.of(text),
                        pickElement(random, List.of(Type.DATE, Type.TIMESTAMP, Type.INTERVAL, Type.BOOLEAN)));
            case 2 -> new Call(ScalarFunction.CAST, List.of(text), pickElement(random, NUMBER_TYPES));
            default -> new Call(ScalarFunction.CAST, List.of(number), pickElement(random, NUMBER_TYPES));
        };
    }

    private static <T> T pickElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static List<String> evaluateAll(List<Call> casts) {
        return casts.stream()
                .map(cast -> {
                    try {
                        return ConstantFolder.evaluate(cast).toString();
                    } catch (ZaffreException e) {
                        return e.getCode() + ": " + e.getMessage();
                    }
                })
                .toList();
    }
}
