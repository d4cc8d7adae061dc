package dev.zaffre.storage.lakehouse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.StoredObject;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.storage.object.Locations;
import dev.zaffre.storage.object.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** The current metadata file of an Iceberg table that no catalog names. Its static methods block. */
record IcebergMetadata(String location, TableMetadata metadata) {
    private static final String SUFFIX = "(\\.gz)?\\.metadata\\.json(\\.gz)?";

    /** A Hadoop catalog writes {@code UUID.metadata.json}, whose first digits are no version, and commits by renaming it. */
    private static final Pattern FILE_NAME = Pattern.compile(
            "(?!\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}\\.)v?(\\d{1,18})(-[^/]*)?" + SUFFIX);

    private static final String HINT_NAME = "version-hint.text";

    /** @param isCommitted whether its name was given by the commit; any other catalog has its writers name the file beforehand */
    private record Version(long number, String name, boolean isCommitted) {
        /** A hint has the number, or the name with or without its suffix. */
        boolean matchesHint(String hint) {
            return hint.matches("\\d{1,18}")
                    ? Long.parseLong(hint) == number
                    : name.matches(Pattern.quote(hint) + "(" + SUFFIX + ")?");
        }
    }

    /** Returns whether {@code name} is that of a numbered metadata file, unlike {@code orders.metadata.json}. */
    static boolean isVersionFile(String name) {
        return FILE_NAME.matcher(name).matches();
    }

    /**
     * Returns {@code location} if it is a metadata file, or else the one with the highest version in the table at {@code location}.
     * Throws INVALID_REQUEST if another file of the table may be the current one.
     */
    static Optional<IcebergMetadata> findCurrentFile(ObjectStore store, String location) {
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
                versions.add(new Version(Long.parseLong(matcher.group(1)), name, matcher.group(2) == null));
            }
            hint = name.equals(HINT_NAME) ? object : hint;
        }
        if (versions.isEmpty()) {
            return Optional.empty();
        }
        versions.sort(Comparator.comparingLong(Version::number));
        Version last = versions.getLast();
        // The hint of a Hadoop catalog follows its commit, and may be outdated.
        if (hint != null && !last.isCommitted()) {
            String text = new String(store.readRange(hint, 0, Math.toIntExact(hint.size())), UTF_8).strip();
            if (!last.matchesHint(text)) {
                throw createAmbiguityError(location, "its " + HINT_NAME + " does not name " + last.name());
            }
        }
        for (Version other : versions.subList(0, versions.size() - 1)) {
            if (other.number() == last.number()) {
                throw createAmbiguityError(location, other.name() + " and " + last.name() + " have the same number");
            }
        }
        IcebergMetadata current = readFile(store, directory + last.name());
        for (Version other : current.listOtherBranches(versions)) {
            TableMetadata metadata = readFile(store, directory + other.name()).metadata();
            if (!Objects.equals(metadata.uuid(), current.metadata().uuid())) {
                throw createAmbiguityError(
                        location, other.name() + " and " + last.name() + " belong to different tables");
            }
            if (metadata.lastUpdatedMillis() > current.metadata().lastUpdatedMillis()) {
                throw createAmbiguityError(location, other.name() + " was written after " + last.name());
            }
        }
        return Optional.of(current);
    }

    /**
     * Returns those of {@code versions}, which end with this one, at which another sequence of files may end: that of a failed commit,
     * or of a table that was created or registered again.
     */
    private List<Version> listOtherBranches(List<Version> versions) {
        Set<String> earlierNames = metadata.previousFiles().stream()
                .map(entry -> Locations.getFileName(entry.file()))
                .collect(Collectors.toSet());
        Multiset<Long> numbers = TreeMultiset.create();
        versions.forEach(version -> numbers.add(version.number()));
        return versions.subList(0, versions.size() - 1).stream()
                .filter(version -> !earlierNames.contains(version.name())
                        && numbers.count(version.number()) > numbers.count(version.number() + 1))
                .toList();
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
