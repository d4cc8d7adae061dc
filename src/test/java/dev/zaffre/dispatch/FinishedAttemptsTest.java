package dev.zaffre.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FinishedAttemptsTest {
    @Test
    void itContainsExactlyTheAddedAttemptsOfItsWindow() {
        Random random = new Random(1);
        TreeSet<Long> addedNumbers = new TreeSet<>();
        FinishedAttempts finished = FinishedAttempts.NONE;
        long lastNumber = 0;
        for (int step = 0; step < 2_000; step++) {
            lastNumber += random.nextInt(200) == 0 ? 3_000 : random.nextInt(5);
            long number = Math.max(1, lastNumber - random.nextInt(700));
            if (!finished.canAdd(number)) {
                assertThat(addedNumbers.last() - number).isGreaterThan(FinishedAttempts.WINDOW_SIZE / 4);
                continue;
            }
            finished = finished.add(number);
            addedNumbers.add(number);

            long newestNumber = addedNumbers.last();
            assertThat(LongStream.rangeClosed(newestNumber - 2_000, newestNumber + 20)
                            .filter(finished::contains)
                            .boxed()
                            .toList())
                    .isEqualTo(addedNumbers.tailSet(newestNumber + 1 - FinishedAttempts.WINDOW_SIZE).stream()
                            .toList())
                    .contains(number);
        }
    }
}
