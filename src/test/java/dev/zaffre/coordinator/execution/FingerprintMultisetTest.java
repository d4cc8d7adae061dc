package dev.zaffre.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.FinalFailure;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FingerprintMultisetTest {
    @Test
    void aTableWithAllItsFingerprintsHasAnEmptySlot() {
        for (int count = 0; count < 20; count++) {
            FingerprintMultiset multiset = new FingerprintMultiset(allocateSlots(count));
            LongStream.range(0, count).forEach(multiset::addFingerprint);

            assertThat(LongStream.rangeClosed(0, count).filter(multiset::removeFingerprint))
                    .hasSize(count);
        }
    }

    @Test
    void aDamagedTableWithoutAnEmptySlotFailsTheSearch() {
        MemorySegment slots = allocateSlots(100);
        FingerprintMultiset multiset = new FingerprintMultiset(slots);
        slots.fill((byte) 'x');

        assertThatThrownBy(() -> multiset.removeFingerprint(1)).isInstanceOf(FinalFailure.class);
    }

    @Test
    void zeroedSlotsFailTheSearchBeforeItMissesAFingerprint() {
        MemorySegment slots = allocateSlots(1_000);
        FingerprintMultiset multiset = new FingerprintMultiset(slots);
        new Random(1).longs(1_000).forEach(multiset::addFingerprint);
        slots.asSlice(4096, 4096).fill((byte) 0);

        assertThatThrownBy(() -> new Random(1).longs(1_000).allMatch(multiset::removeFingerprint))
                .isInstanceOf(FinalFailure.class);
    }

    /** Returns what a lost write leaves in a table. */
    static ByteBuffer createEmptySlots(int fingerprintCount) {
        MemorySegment slots = allocateSlots(fingerprintCount);
        var _ = new FingerprintMultiset(slots);
        return slots.asByteBuffer();
    }

    private static MemorySegment allocateSlots(int fingerprintCount) {
        return MemorySegment.ofArray(new byte[(int) FingerprintMultiset.computeSize(fingerprintCount)]);
    }
}
