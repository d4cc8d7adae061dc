package dev.zaffre;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the relative links and anchors of the Markdown files, and the references to them from other files. */
class MarkdownLinksTest {
    private static final List<String> DIRECTORIES =
            List.of("benchmarks", "bin", "config", "docs", "examples", "journal", "src/main/java", "src/test/java");
    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
    private static final Pattern CODE_SPAN = Pattern.compile("`[^`]*`");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)\\s]+)\\)");
    private static final Pattern SOURCE_FILE = Pattern.compile(".*\\.(java|py|sh|sql|options)|[^.]*");
    private static final Pattern REFERENCE = Pattern.compile("\\b(?:docs|journal)/[\\w/-]+\\.md(?:#[\\w-]+)?");

    @Test
    void everyRelativeLinkHasATarget() throws IOException {
        List<Path> documents = new ArrayList<>(List.of(Path.of("README.md"), Path.of("CHANGELOG.md")));
        documents.addAll(listFiles(Pattern.compile(".*\\.md")));
        List<String> brokenLinks = new ArrayList<>();
        for (Path document : documents) {
            findBrokenLinks(document).forEach(link -> brokenLinks.add(document + ": " + link));
        }
        assertThat(brokenLinks).isEmpty();
    }

    @Test
    void everyDocumentThatTheSourceNamesExists() throws IOException {
        List<String> brokenReferences = new ArrayList<>();
        for (Path file : listFiles(SOURCE_FILE)) {
            Matcher reference = REFERENCE.matcher(Files.readString(file));
            while (reference.find()) {
                if (!hasTarget(Path.of("README.md"), reference.group())) {
                    brokenReferences.add(file + ": " + reference.group());
                }
            }
        }
        assertThat(brokenReferences).isEmpty();
    }

    @Test
    void aMissingFileAndAMissingAnchorAreReported(@TempDir Path directory) throws IOException {
        Path document = Files.writeString(directory.resolve("page.md"), """
                # The `EXPLAIN` command, again
                [a](page.md#the-explain-command-again) [b](absent.md) [c](#absent) `[d](code.md)` [e](https://localhost)
                """);
        assertThat(findBrokenLinks(document)).containsExactly("absent.md", "#absent");
    }

    private static List<Path> listFiles(Pattern fileName) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String directory : DIRECTORIES) {
            try (Stream<Path> paths = Files.walk(Path.of(directory))) {
                paths.filter(Files::isRegularFile)
                        .filter(path ->
                                fileName.matcher(path.getFileName().toString()).matches())
                        .forEach(files::add);
            }
        }
        return files;
    }

    private static List<String> findBrokenLinks(Path document) throws IOException {
        Matcher link = RELATIVE_LINK.matcher(
                CODE_SPAN.matcher(readWithoutCodeBlocks(document)).replaceAll(""));
        List<String> brokenLinks = new ArrayList<>();
        while (link.find()) {
            if (!hasTarget(document, link.group(1))) {
                brokenLinks.add(link.group(1));
            }
        }
        return brokenLinks;
    }

    private static boolean hasTarget(Path document, String link) throws IOException {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? document : document.resolveSibling(parts[0]);
        return Files.exists(target) && (parts.length == 1 || readAnchors(target).contains(parts[1]));
    }

    /** Derives the anchors from the headings as GitHub does, which numbers repeated headings. */
    private static Set<String> readAnchors(Path document) throws IOException {
        Set<String> anchors = new HashSet<>();
        Map<String, Integer> counts = new HashMap<>();
        Matcher heading = HEADING.matcher(readWithoutCodeBlocks(document));
        while (heading.find()) {
            String anchor = heading.group(1)
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\w -]", "")
                    .replace(' ', '-');
            int earlierCount = counts.merge(anchor, 1, Integer::sum) - 1;
            anchors.add(earlierCount == 0 ? anchor : anchor + "-" + earlierCount);
        }
        return anchors;
    }

    private static String readWithoutCodeBlocks(Path document) throws IOException {
        return CODE_BLOCK.matcher(Files.readString(document)).replaceAll("");
    }
}
