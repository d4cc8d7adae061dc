package dev.zaffre.storage.scan;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.JavaValues;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.columnar.VectorBuilder;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.rows.ScratchArrays;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.MemoryContext;
import dev.zaffre.plan.Expression.Literal;
import dev.zaffre.storage.segment.SegmentLayout.StoredChunk;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Maps strings to short hashes. A scan stores them, so that a search for a few values reads only the strings that may match. */
public final class FingerprintMapper implements ColumnMapper {
    private static final int BIT_COUNT = 24;

    /** A chunk with a dictionary is smaller, and is filtered by its codes. */
    private static final int MIN_BYTES_PER_ROW = 4;

    /** Its fingerprint is the version, so that stored results do not outlive the hash function. */
    private static final Literal VERSION_SAMPLE = Literal.of(Type.VARCHAR, "A string of more than thirty-two bytes");

    private final ScratchVector scratch;
    private final Identity identity;
    private long[] hashes = {};

    public FingerprintMapper(MemoryContext memory) {
        scratch = new ScratchVector(Type.INTEGER, memory);
        identity = new Identity(
                Hashing.hashText("fingerprint"),
                Hashing.hashText(mapLiterals(List.of(VERSION_SAMPLE), memory).toString()));
    }

    /** Returns whether the strings of {@code column} are much longer than their fingerprints, judging by {@code split}. */
    public static boolean isWorthStoring(Column column, ScanSplit split) {
        StoredChunk chunk = split.findStoredChunk(column);
        return chunk != null && chunk.extent().size() >= (long) MIN_BYTES_PER_ROW * split.getRowCount();
    }

    /** Returns the fingerprints of {@code strings}, of which there is at least one. */
    public List<Literal> mapLiterals(List<Literal> strings, MemoryContext parentMemory) {
        try (MemoryContext memory = parentMemory.createChild()) {
            VectorBuilder builder = new VectorBuilder(strings.getFirst().type(), memory);
            strings.forEach(string -> JavaValues.append(builder, string.getValue()));
            Vector fingerprints = map(builder.build(), strings.size());
            return IntStream.range(0, strings.size())
                    .mapToObj(row -> Literal.of(Type.INTEGER, JavaValues.get(fingerprints, row)))
                    .toList();
        }
    }

    @Override
    public Identity getIdentity() {
        return identity;
    }

    @Override
    public Vector map(Vector strings, int rowCount) {
        hashes = ScratchArrays.ensureLength(hashes, rowCount);
        Arrays.fill(hashes, 0, rowCount, 1);
        Hashing.combineColumn(strings, rowCount, hashes);
        Buffer values = scratch.prepareValues(rowCount);
        for (int row = 0; row < rowCount; row++) {
            values.setLong(row, hashes[row] >>> -BIT_COUNT);
        }
        return new Vector(Type.INTEGER, values, null, null);
    }
}
