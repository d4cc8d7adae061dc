package dev.zaffre.storage.lakehouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectSettings;
import dev.zaffre.storage.object.ObjectStore;
import dev.zaffre.storage.object.ObjectStores;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** The current metadata file of an Iceberg table that no catalog names. Its static methods block. */
record IcebergMetadata(String location, TableMetadata metadata) {
    private static final String SUFFIX = "(\\.gz)?\\.metadata\\.json(\\.gz)?";

    /** A Hadoop catalog writes {@code UUID.metadata.json}, whose first digits are no version, and commits by renaming it. */
    private static final Pattern FILE_NAME =
            Pattern.compile("(?!\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}\\.)v?(\\d+)(-[^/]*)?" + SUFFIX);

    private static final String HINT_NAME = "version-hint.text";

    /** @param isCommitted whether its name was given by the commit; any other catalog has its writers name the file beforehand */
    private record Version(BigInteger number, String name, boolean isCommitted) {
        /** A hint has the number, or the name with or without its suffix. */
        boolean matchesHint(String hint) {
            return hint.matches("\\d+")
                    ? new BigInteger(hint).equals(number)
                    : name.matches(Pattern.quote(hint) + "(" + SUFFIX + ")?");
        }
    }

    /** Returns whether {@code location} is that of a table's metadata file. Other programs write names such as {@code orders.metadata.json} too. */
    static boolean isMetadataFile(ObjectStore store, String location) {
        String name = Locations.getFileName(location);
        if (FILE_NAME.matcher(name).matches()) {
            return true;
        }
        try {
            return name.matches("(?s).*" + SUFFIX)
                    && readFile(store, location).metadata().formatVersion() > 0;
        } catch (ZaffreException e) {
            if (e.getCode() == ErrorCode.DATA_CORRUPT) {
                return false;
            }
            throw e;
        }
    }

    /**
     * Returns {@code location} if it is a metadata file, or else the one with the highest version in the table at {@code location}.
     * Throws INVALID_REQUEST if another file of the table may be the current one.
     */
    static Optional<IcebergMetadata> findCurrentFile(ObjectStores store, String location) {
        if (location.matches("(?s).*" + SUFFIX)) {
            return Optional.of(readFile(store, location));
        }
        String directory = Locations.resolvePath(location, "metadata/");
        List<Version> versions = new ArrayList<>();
        StoredObject hint = null;
        for (StoredObject object : store.listObjects(directory)) {
            String name = Locations.getRelativePath(directory, object.location());
            Matcher matcher = FILE_NAME.matcher(name);
            if (matcher.matches()) {
                versions.add(new Version(new BigInteger(matcher.group(1)), name, matcher.group(2) == null));
            }
            hint = name.equals(HINT_NAME) ? object : hint;
        }
        if (versions.isEmpty()) {
            return Optional.empty();
        }
        versions.sort(Comparator.comparing(Version::number));
        Version last = versions.getLast();
        // The hint of a Hadoop catalog follows its commit, and may be outdated.
        if (hint != null && !last.isCommitted()) {
            String text = new String(store.readRange(hint, 0, Math.toIntExact(hint.size())), UTF_8).strip();
            if (!last.matchesHint(text)) {
                throw createAmbiguityError(location, "its " + HINT_NAME + " does not name " + last.name());
            }
        }
        for (Version other : versions.subList(0, versions.size() - 1)) {
            if (other.number().equals(last.number())) {
                throw createAmbiguityError(location, other.name() + " and " + last.name() + " have the same number");
            }
        }
        IcebergMetadata current = readFile(store, directory + last.name());
        // A failed commit, or a table that was created or registered again, starts another sequence of files.
        Set<String> ancestorNames = new HashSet<>(current.listAncestorNames());
        for (Version other : versions.subList(0, versions.size() - 1).reversed()) {
            if (ancestorNames.contains(other.name())) {
                continue;
            }
            IcebergMetadata head = readFile(store, directory + other.name());
            if (!Objects.equals(head.metadata().uuid(), current.metadata().uuid())) {
                throw createAmbiguityError(
                        location, other.name() + " and " + last.name() + " belong to different tables");
            }
            if (head.metadata().lastUpdatedMillis() > current.metadata().lastUpdatedMillis()) {
                throw createAmbiguityError(location, other.name() + " was written after " + last.name());
            }
            ancestorNames.addAll(head.listAncestorNames());
        }
        if (hint == null && !last.isCommitted() && !store.getConfiguration().get(ObjectSettings.GUESS_VERSION)) {
            throw createAmbiguityError(
                    location,
                    "only its catalog knows whether %s was committed, and the setting %s is false"
                            .formatted(current.location(), ObjectSettings.GUESS_VERSION.key()));
        }
        return Optional.of(current);
    }

    private List<String> listAncestorNames() {
        return Lists.transform(metadata.previousFiles(), entry -> Locations.getFileName(entry.file()));
    }

    private static IcebergMetadata readFile(ObjectStore store, String location) {
        try {
            return new IcebergMetadata(location, TableMetadataParser.read(new IcebergFiles(store, "", ""), location));
        } catch (RuntimeException e) {
            throw Lakehouses.translateFailure("the Iceberg table of " + location, e);
        }
    }

    private static ZaffreException createAmbiguityError(String root, String reason) {
        return new ZaffreException(
                ErrorCode.INVALID_REQUEST,
                "The current version of the Iceberg table %s is ambiguous: %s. Pass --iceberg-table, or the current metadata file as --data"
                        .formatted(root, reason));
    }
}
