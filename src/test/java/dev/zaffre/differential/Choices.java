package dev.zaffre.differential;

import dev.zaffre.columnar.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded random choices. */
final class Choices {
    private final Random random;

    Choices(long seed) {
        random = new Random(Hashing.mix(seed));
    }

    int nextInt(int bound) {
        return random.nextInt(bound);
    }

    /** Returns a number from {@code minimum} to {@code maximum}, both included. */
    long nextLong(long minimum, long maximum) {
        return random.nextLong(minimum, maximum + 1);
    }

    boolean hasChance(int percent) {
        return random.nextInt(100) < percent;
    }

    <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    String pick(String... options) {
        return pick(List.of(options));
    }

    /** Returns from {@code minCount} to {@code maxCount} values of {@code supplier}. */
    <T> List<T> repeat(int minCount, int maxCount, Supplier<T> supplier) {
        return Stream.generate(supplier).limit(nextLong(minCount, maxCount)).toList();
    }

    <T> List<T> shuffle(List<T> values) {
        List<T> shuffled = new ArrayList<>(values);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }
}
