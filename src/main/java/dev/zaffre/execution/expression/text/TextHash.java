package dev.zaffre.execution.expression.text;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** PostgreSQL's {@code hashtext}, which is Bob Jenkins's lookup3, so that both assign a key to the same sample. */
final class TextHash {
    private static final int BLOCK_SIZE = 12;
    private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
    private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

    private TextHash() {}

    static int hashBytes(byte[] bytes) {
        int[] state = new int[3];
        Arrays.fill(state, 0x9e3779b9 + bytes.length + 3_923_095);
        ByteBuffer words =
                ByteBuffer.wrap(Arrays.copyOf(bytes, bytes.length + BLOCK_SIZE)).order(ByteOrder.LITTLE_ENDIAN);
        while (bytes.length - words.position() >= BLOCK_SIZE) {
            for (int index = 0; index < state.length; index++) {
                state[index] += words.getInt();
            }
            for (int round = 0; round < MIX_ROTATIONS.length; round++) {
                int source = state[(round + 2) % 3];
                state[round % 3] = (state[round % 3] - source) ^ Integer.rotateLeft(source, MIX_ROTATIONS[round]);
                state[(round + 2) % 3] += state[(round + 1) % 3];
            }
        }
        state[0] += words.getInt();
        state[1] += words.getInt();
        state[2] += words.getInt() << Byte.SIZE;
        for (int round = 0; round < FINAL_ROTATIONS.length; round++) {
            int source = state[(round + 1) % 3];
            state[(round + 2) % 3] =
                    (state[(round + 2) % 3] ^ source) - Integer.rotateLeft(source, FINAL_ROTATIONS[round]);
        }
        return state[2];
    }
}
