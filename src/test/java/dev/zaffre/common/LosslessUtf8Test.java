package dev.zaffre.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LosslessUtf8Test {
    /** The second surrogate of U+1F4A9 is among the escapes. */
    private static final List<String> CHARACTERS =
            List.of("a", "é", "語", Character.toString(0xFFFD), Character.toString(0x1F4A9));

    @Test
    void validTextIsUnchanged() {
        String text = String.join("", CHARACTERS);

        assertThat(LosslessUtf8.encodeText(text)).isEqualTo(text.getBytes(UTF_8));
        assertThat(LosslessUtf8.decodeBytes(text.getBytes(UTF_8))).isEqualTo(text);
    }

    @Test
    void anyMixOfCharactersTruncatedSequencesAndBytesComesBack() {
        Random random = new Random(1);
        for (int index = 0; index < 20_000; index++) {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            for (int partCount = random.nextInt(6); partCount > 0; partCount--) {
                byte[] character =
                        CHARACTERS.get(random.nextInt(CHARACTERS.size())).getBytes(UTF_8);
                switch (random.nextInt(3)) {
                    case 0 -> output.writeBytes(character);
                    case 1 -> output.write(character, 0, random.nextInt(character.length));
                    default -> output.write(0x80 + random.nextInt(0x80));
                }
            }
            byte[] bytes = output.toByteArray();

            assertThat(LosslessUtf8.encodeText(LosslessUtf8.decodeBytes(bytes))).isEqualTo(bytes);
        }
    }
}
