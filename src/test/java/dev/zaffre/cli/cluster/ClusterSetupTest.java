package dev.zaffre.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.ZaffreException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class ClusterSetupTest {
    @Test
    void repeatsOnlyRequestsThatMetALostLease() {
        assertThat(sendAfterFailures(ErrorCode.BUSY, ErrorCode.COMMIT_UNKNOWN)).isEqualTo("response");
        assertThatThrownBy(() -> sendAfterFailures(ErrorCode.INVALID_REQUEST)).hasMessageContaining("refused");
        assertThatThrownBy(() -> sendAfterFailures(ErrorCode.BUSY, ErrorCode.BUSY, ErrorCode.BUSY))
                .hasMessageContaining("refused");
    }

    private static String sendAfterFailures(ErrorCode... codes) {
        Iterator<ErrorCode> remainingCodes = List.of(codes).iterator();
        return ClusterSetup.repeatRequest(() -> {
            if (remainingCodes.hasNext()) {
                throw new CompletionException(new ZaffreException(remainingCodes.next(), "refused"));
            }
            return "response";
        });
    }
}
