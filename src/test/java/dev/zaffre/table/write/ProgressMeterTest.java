package dev.zaffre.table.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ProgressMeterTest {
    private final ProgressMeter meter = new ProgressMeter();

    @Test
    void reservedRowsCountFromTheStart() {
        meter.addPendingRows(600);
        meter.reserveRows(200);
        meter.addCompletedRows(600);
        assertThat(meter.getProgress().formatText()).isEqualTo("75% written");

        meter.addReservedRows(200);
        meter.addCompletedRows(100);
        assertThat(meter.getProgress().formatText()).isEqualTo("87% written");
    }

    @Test
    void aRunningPlanCountsAndItsFailureLowersNothing() {
        Object plan = new Object();
        meter.addPendingRows(1000);
        meter.beginPlan(plan);
        meter.updatePlan(plan, 400);
        assertThat(meter.getProgress().formatText()).isEqualTo("40% written");

        meter.endPlan(plan);
        meter.updatePlan(plan, 900);
        assertThat(meter.getProgress().formatText()).isEqualTo("40% written");

        meter.addCompletedRows(500);
        assertThat(meter.getProgress().formatText()).isEqualTo("50% written");
    }

    @Test
    void laterWorkSharesTheRemainingFraction() {
        meter.addPendingRows(100);
        meter.addCompletedRows(50);
        meter.addPendingRows(950);
        meter.addCompletedRows(-24);
        assertThat(meter.getProgress().formatText()).isEqualTo("50% written");

        meter.addCompletedRows(512);
        assertThat(meter.getProgress().formatText()).isEqualTo("75% written");
    }
}
