package dev.zaffre.storage.scan;

import static java.util.Objects.requireNonNull;

import dev.zaffre.columnar.Column;
import dev.zaffre.columnar.Hashing;
import dev.zaffre.columnar.ScratchVector;
import dev.zaffre.execution.ColumnMapper;
import dev.zaffre.execution.ColumnMapper.Identity;
import dev.zaffre.execution.OperatorContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One column of a scan, in one task.
 *
 * @param identity names the column's values in any file; absent if they are never cached
 * @param derivation absent for a column of the table
 */
record ScanColumn(
        Column column,
        @Nullable Identity identity,
        ScratchVector scratch,
        @Nullable Derivation derivation) {
    /** {@code mapper} computes the column from the scan's columns at {@code inputIndexes}, which together have {@code inputVersion}. */
    record Derivation(List<Integer> inputIndexes, long inputVersion, ColumnMapper mapper) {
        int getFirstInputIndex() {
            return inputIndexes.getFirst();
        }
    }

    /** Returns the columns of a scan, the last of which are {@code derivedColumns}. */
    static List<ScanColumn> createAll(
            List<Column> columns, List<DerivedColumn> derivedColumns, OperatorContext context) {
        List<ScanColumn> result = new ArrayList<>();
        for (Column column : columns) {
            ScratchVector scratch = new ScratchVector(column.type(), context.getMemory());
            int derivedIndex = result.size() - (columns.size() - derivedColumns.size());
            if (derivedIndex < 0) {
                long hash = Hashing.hashText(column.name() + '\0' + column.type());
                result.add(new ScanColumn(column, new Identity(hash, hash), scratch, null));
            } else {
                DerivedColumn derived = derivedColumns.get(derivedIndex);
                ColumnMapper mapper = derived.mapperFactory().apply(context);
                Identity input = derived.inputIndexes().stream()
                        .map(index -> requireNonNull(result.get(index).identity()))
                        .reduce((first, second) -> requireNonNull(composeIdentities(first, second)))
                        .orElseThrow();
                Derivation derivation = new Derivation(derived.inputIndexes(), input.version(), mapper);
                result.add(new ScanColumn(column, composeIdentities(input, mapper.getIdentity()), scratch, derivation));
            }
        }
        return result;
    }

    private static @Nullable Identity composeIdentities(Identity input, @Nullable Identity mapper) {
        return mapper == null
                ? null
                : new Identity(
                        Hashing.combine(input.family(), mapper.family()),
                        Hashing.combine(Hashing.combine(input.version(), mapper.family()), mapper.version()));
    }
}
