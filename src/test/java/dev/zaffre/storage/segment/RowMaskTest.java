package dev.zaffre.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RowMaskTest {
    @Test
    void theRowsOfAClusteredSelectionOmitTheEmptyWordsAroundIt() {
        RowMask mask = new RowMask();
        mask.reset(64_000);
        mask.removeRows(Rows.ofRange(0, 32_000));
        mask.removeRows(Rows.ofRange(48_000, 16_000));

        Rows rows = mask.findRows(0, 20_000, new int[20_000]);

        assertThat(rows.getStartRow()).isEqualTo(32_000);
        assertThat(rows.getEndRow()).isEqualTo(48_000);
        assertThat(mask.findRows(rows.getEndRow(), 20_000, new int[20_000])).isNull();
    }
}
