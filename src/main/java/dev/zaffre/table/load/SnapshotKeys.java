package dev.zaffre.table.load;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.zaffre.plan.Deletion;
import dev.zaffre.plan.ExternalFile;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.storage.file.ContentHash;
import dev.zaffre.storage.lakehouse.SourceSnapshot;
import dev.zaffre.storage.lakehouse.SourceSnapshot.SnapshotFile;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Computes a key for each data file of a snapshot, which changes with its rows. Tables store them, so their text must stay as it is. */
final class SnapshotKeys {
    private SnapshotKeys() {}

    static List<String> listKeys(SourceSnapshot snapshot) {
        return hashFiles(
                snapshot,
                each -> String.join(
                        "\0",
                        snapshot.table().tableId(),
                        each.addition(),
                        describeFile(each.file(), snapshot.table()::getFileName)));
    }

    /** Returns the keys that the release of cluster version 10 stored. Files of different tables may have the same one. */
    static List<String> listEarlierKeys(SourceSnapshot snapshot) {
        return hashFiles(snapshot, each -> describeFile(each.file(), UnaryOperator.identity()));
    }

    private static List<String> hashFiles(SourceSnapshot snapshot, Function<SnapshotFile, String> describeFile) {
        Multiset<String> texts = HashMultiset.create();
        // A table may have added one file twice, and then has its rows twice.
        return snapshot.files().get().stream()
                .map(describeFile)
                .map(text -> ContentHash.compute(text + texts.add(text, 1)))
                .toList();
    }

    private static String describeFile(ExternalFile file, UnaryOperator<String> getName) {
        FileFormat.TableFile format = (FileFormat.TableFile) file.format();
        StringBuilder text = new StringBuilder(getName.apply(file.object().location()))
                .append('\0')
                .append(file.object().size());
        new TreeMap<>(format.constants())
                .values()
                .forEach(value -> text.append('\0').append(value.text()));
        for (Deletion deletion : format.deletions()) {
            text.append('\0')
                    .append(
                            switch (deletion) {
                                case Deletion.Positions positions ->
                                    getName.apply(positions.object().location());
                                case Deletion.Keys keys ->
                                    getName.apply(keys.object().location());
                                case Deletion.StoredVector vector ->
                                    getName.apply(vector.object().location()) + '\0' + vector.offset();
                                case Deletion.InlineVector vector -> vector.content();
                            });
        }
        return text.toString();
    }
}
