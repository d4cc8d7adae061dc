package dev.zaffre.protocol.flight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import org.apache.arrow.flight.FlightStatusCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class FlightErrorsTest {
    @ParameterizedTest
    @EnumSource(names = {"MEMORY_LIMIT_EXCEEDED", "PAGE_TOO_LARGE", "STORAGE_LIMIT_EXCEEDED"})
    void anExceededLimitIsAnExhaustedResource(ErrorCode code) {
        assertThat(FlightErrors.convertFailure(new ZaffreException(code, "the limit is exceeded"))
                        .status()
                        .code())
                .isEqualTo(FlightStatusCode.RESOURCE_EXHAUSTED);
    }
}
