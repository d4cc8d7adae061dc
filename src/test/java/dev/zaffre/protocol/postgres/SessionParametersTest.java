package dev.zaffre.protocol.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.coordinator.access.User;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SessionParametersTest {
    private Instant now = Instant.EPOCH;
    private final SessionParameters parameters = new SessionParameters(
            User.ANONYMOUS, Map.of("options", "-c timezone=Europe/Paris", "TimeZone", "Asia/Tokyo"), () -> now, 1);

    @Test
    void theTransactionTimeIsThatOfItsFirstStatement() {
        parameters.beginStatement();
        now = now.plusSeconds(5);
        parameters.beginStatement();
        assertThat(parameters.createSession(null).transactionTime()).isEqualTo(Instant.EPOCH);
        assertThat(parameters.createSession(null).statementTime()).isEqualTo(now);
        parameters.endTransaction(/* isCommitted= */ true);
        parameters.beginStatement();
        assertThat(parameters.createSession(null).transactionTime()).isEqualTo(now);
    }

    @Test
    void resetRestoresTheStartupZone() {
        parameters.setValue("timezone", "America/New_York", /* isLocal= */ false);
        parameters.endTransaction(/* isCommitted= */ true);
        assertThat(parameters.getZone()).hasToString("America/New_York");
        parameters.resetValues();
        assertThat(parameters.getZone()).hasToString("Asia/Tokyo");
    }

    @Test
    void theReadOnlyDefaultAppliesFromTheNextTransaction() {
        parameters.setValue("default_transaction_read_only", "true", /* isLocal= */ false);
        assertThat(parameters.isReadOnly()).isFalse();
        parameters.endTransaction(/* isCommitted= */ true);
        assertThat(parameters.isReadOnly()).isTrue();
    }
}
