package dev.zaffre.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.zaffre.storage.FileImport.FileNaming;
import dev.zaffre.storage.manifest.ContentHash;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reuses a request id that an earlier release stored, for identical files in a partition directory. */
class AppendIdentityTest {
    private static final FileNaming NAMING = new FileNaming(Set.of(1L), Set.of("day=3"));

    @Test
    void aTagWithDirectoryHashesMatchesOnlyItsOwnPartition() {
        assertThat(AppendIdentity.mayBeSameSource(NAMING, "content@" + ContentHash.compute("day=3")))
                .isTrue();
        assertThat(AppendIdentity.mayBeSameSource(NAMING, "content@")).isFalse();
    }

    @Test
    @ExpectedToFail("The tags of 4458f3c do not record the directories of their source")
    void aTagWithoutDirectoryHashesDoesNotMatchAnotherPartition() {
        assertThat(AppendIdentity.mayBeSameSource(NAMING, "content")).isFalse();
    }
}
