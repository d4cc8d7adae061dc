package dev.zaffre.join;

import dev.zaffre.columnar.Batch;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.columnar.Type;
import dev.zaffre.columnar.Vector;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.OperatorContext;
import dev.zaffre.join.image.Image;
import dev.zaffre.join.image.KeyProbe;
import dev.zaffre.join.image.SectionId;
import dev.zaffre.memory.Buffer;
import java.util.List;
import java.util.stream.IntStream;

/** Maps keys that the index holds as hashes, such as strings and several columns, to INTEGER image rows. */
final class HashedKeyMapper implements ColumnMapper {
    private final Image image;
    private final List<Integer> inputIndexes;
    private final Identity identity;
    private final PairFilter keyComparison;
    private final ScratchVector scratch;

    /** Most tasks only read stored results, so it grows with the first batch. */
    private KeyProbe probe;

    HashedKeyMapper(Image image, JoinDefinition join, List<SectionId> columnIds, OperatorContext context) {
        this.image = image;
        List<Type> imageTypes = join.node().imageTypes();
        List<Type> probeTypes = join.node().input().getOutputTypes();
        List<Type> keyTypes =
                join.node().probeKeys().stream().map(probeTypes::get).toList();
        inputIndexes = IntStream.range(0, keyTypes.size()).boxed().toList();
        long version = image.index().getNumbering().getId();
        for (int key : join.imageKeys()) {
            version = Hashing.combine(version, columnIds.get(key).contentHash());
        }
        String imageId = columnIds.get(join.imageKeys().getFirst()).imageId();
        identity = new Identity(Hashing.hashText(SectionId.getFamily(imageId)), version);
        keyComparison = new PairFilter(
                join.compareKeys(inputIndexes, keyTypes.size()), keyTypes, imageTypes, image, context.getMemory());
        scratch = new ScratchVector(Type.INTEGER, context.getMemory());
        probe = new KeyProbe(inputIndexes, 0);
    }

    @Override
    public Identity getIdentity() {
        return identity;
    }

    @Override
    public Vector map(Vector key, int rowCount) {
        return map(new Batch(rowCount, List.of(key)));
    }

    @Override
    public Vector map(Batch keys) {
        int rowCount = keys.rowCount();
        if (probe.getProbeRows().length < rowCount) {
            probe = new KeyProbe(inputIndexes, rowCount);
        }
        int[] rows = probe.getProbeRows();
        int[] imageRows = probe.getFirstRows();
        int matchCount = keyComparison.retainPairs(keys, rows, imageRows, probe.findMatches(keys, image.index(), null));
        Buffer values = scratch.prepareValues(rowCount).slice(0, 8L * rowCount);
        values.fill((byte) 0);
        Buffer nulls = scratch.prepareNulls(rowCount).slice(0, rowCount);
        nulls.fill((byte) 1);
        for (int match = 0; match < matchCount; match++) {
            values.setLong(rows[match], imageRows[match]);
            nulls.setByte(rows[match], (byte) 0);
        }
        return new Vector(Type.INTEGER, values, nulls, null);
    }
}
