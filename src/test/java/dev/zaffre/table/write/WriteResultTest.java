package dev.zaffre.table.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteResultTest {
    @Test
    void resultsThatWouldFillTheHeapAreNotDecoded() {
        int rowCount = (int) (Runtime.getRuntime().maxMemory() / WriteResult.EXPANSION_RATIO >> 20);

        assertThatThrownBy(() -> WriteResult.decodeRows(Collections.nCopies(rowCount, List.of(new byte[1 << 20]))))
                .isInstanceOfSatisfying(
                        ZaffreException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.MEMORY_LIMIT_EXCEEDED));
    }
}
