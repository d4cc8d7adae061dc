package dev.zaffre.storage.external;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import dev.zaffre.common.BlockingTasks;
import dev.zaffre.common.StoredObject;
import dev.zaffre.plan.FileFormat;
import dev.zaffre.plan.external.CsvLayout;
import dev.zaffre.plan.external.CsvOptions;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a whole CSV file, to find its layout, its rows and the types that all values of each column allow. Not thread-safe. */
final class CsvProfiler {
    /** Line ends, and the end-of-file character of DOS. */
    private static final CharMatcher FINAL_CHARACTERS = CharMatcher.anyOf("\r\n\u001a");

    private static final Pattern TOTAL_LINE = Pattern.compile(
            "(?i)[,;|\t\" ]*((?:grand )?totals?|sum|summe|gesamt|totale):?\"?[,;|\t][\\P{Alpha}]*\\d[\\P{Alpha}]*");

    private static final long NO_LINE = Long.MAX_VALUE;

    /** Collects the rows of one block. */
    private final class BlockProfile implements CsvRecords.RowConsumer {
        final CsvText.Block block;
        final List<ValueProfile.Builder> builders;
        final SkippedLines.Builder skippedLines = new SkippedLines.Builder();
        long rowCount;
        long firstEmptyLine = NO_LINE;

        BlockProfile(CsvText.Block block, CsvLayout layout) {
            this.block = block;
            builders = layout.columnNames().stream()
                    .map(_ -> new ValueProfile.Builder(object.location(), /* mayHaveDecimalCommas= */ !isExported))
                    .toList();
        }

        @Override
        public void acceptRow(List<@Nullable String> fields, long line) {
            rowCount++;
            for (int index = 0; index < fields.size(); index++) {
                builders.get(index).addValue(fields.get(index), line);
            }
        }

        @Override
        public void acceptEmptyRow(long line) {
            firstEmptyLine = Math.min(firstEmptyLine, line);
        }
    }

    private final StoredObject object;
    private final FileFormat.Csv format;
    private final RangeReader reader;
    private final boolean isExported;
    private final SkippedLines.Builder skippedLines = new SkippedLines.Builder();

    CsvProfiler(StoredObject object, FileFormat.Csv format, RangeReader reader) {
        this.object = object;
        this.format = format;
        this.reader = reader;
        isExported = ExportManifest.isExportedFile(object.location());
    }

    /** It parses {@code threadCount} blocks at a time. */
    FileSummary describeFile(int threadCount) throws IOException {
        CsvOptions options = format.options();
        try (HashingInputStream stored =
                        new HashingInputStream(Hashing.sha256(), reader.openRange(object, 0, object.size()));
                BufferedInputStream content = CsvText.decompress(object, stored)) {
            String encoding = options.encoding() != null ? options.encoding() : CsvText.readEncoding(content);
            InputStream input = CsvText.transcode(content, encoding);
            byte[] sample = input.readNBytes(CsvSniffer.SAMPLE_SIZE);
            boolean keepsEmptyRows = options.keepsEmptyRows() || (options.infersEmptyRows() && isExported);
            CsvSniffer.Start start = new CsvSniffer(format, encoding, keepsEmptyRows, sample, skippedLines).findStart();
            CsvLayout layout = start.layout();
            CsvText text = new CsvText(
                    new SequenceInputStream(
                            new ByteArrayInputStream(sample, start.offset(), sample.length - start.offset()), input),
                    layout,
                    start.offset(),
                    start.line());
            List<FileSummary.Part> parts = new ArrayList<>();
            List<ValueProfile> profiles =
                    Collections.nCopies(layout.columnNames().size(), ValueProfile.EMPTY);
            long endOffset = start.offset();
            long firstEmptyLine = NO_LINE;
            List<CsvText.Block> blocks = new ArrayList<>();
            for (CsvText.Block block = text.readBlock(); block != null; ) {
                CsvText.Block next = text.readBlock();
                blocks.add(next == null && !options.isStrict() ? removeFooter(block, layout) : block);
                endOffset = block.offset() + blocks.getLast().length();
                if (next == null || blocks.size() == threadCount) {
                    for (BlockProfile result :
                            BlockingTasks.mapConcurrently(blocks, threadCount, each -> profileBlock(each, layout))) {
                        parts.add(
                                new FileSummary.Part(result.rowCount, result.block.offset(), result.block.firstLine()));
                        result.skippedLines.build().forEach(skippedLines::addLines);
                        profiles = Streams.zip(
                                        profiles.stream(),
                                        result.builders.stream().map(ValueProfile.Builder::build),
                                        ValueProfile::merge)
                                .toList();
                        firstEmptyLine = Math.min(firstEmptyLine, result.firstEmptyLine);
                    }
                    blocks.clear();
                }
                block = next;
            }
            if (firstEmptyLine != NO_LINE && options.infersEmptyRows()) {
                throw CsvText.createError(
                        firstEmptyLine,
                        "it may be a row of NULLs or padding. Pass the option empty_rows=keep to load it, or empty_rows=skip");
            }
            return new FileSummary(
                    object,
                    stored.hash().toString().substring(0, 32),
                    new FileSummary.StoredColumns(listUsedNames(start, profiles), List.of(), Map.of()),
                    parts,
                    List.of(),
                    new CsvSummary(
                            layout.withHeader(layout.columnNames(), hasRepeatedHeaders(profiles)),
                            profiles,
                            endOffset,
                            CsvText.isSeekable(object, encoding),
                            skippedLines.build()));
        }
    }

    /** A repeat of the header is certain only if the other rows have numbers, dates or booleans where it has a name. */
    private boolean hasRepeatedHeaders(List<ValueProfile> profiles) {
        List<SkippedLines> lines = skippedLines.build();
        SkippedLines repeats =
                Iterables.find(lines, each -> each.reason() == SkippedLines.Reason.REPEATED_HEADER, null);
        if (repeats != null
                && profiles.stream()
                        .noneMatch(profile ->
                                profile.hasValues() && !profile.shapes().isEmpty())) {
            SkippedLines header = Iterables.find(lines, each -> each.reason() == SkippedLines.Reason.HEADER);
            throw CsvText.createError(
                    repeats.firstNumbers().getFirst(),
                    "it may be a row or a repeat of the header. Remove it, or load it with the options header=false and skip_lines="
                            + requireNonNull(header).firstNumbers().getLast());
        }
        return repeats != null;
    }

    /** A column with neither a name nor a value results from a delimiter at the end of each line. */
    private static List<String> listUsedNames(CsvSniffer.Start start, List<ValueProfile> profiles) {
        return IntStream.range(0, profiles.size())
                .filter(index -> !start.unnamedIndexes().contains(index)
                        || profiles.get(index).hasText())
                .mapToObj(start.layout().columnNames()::get)
                .toList();
    }

    /** Removes the declared footer and the final blank lines, and refuses an undeclared line of totals. */
    private CsvText.Block removeFooter(CsvText.Block block, CsvLayout layout) {
        // Latin-1 has one character for each byte.
        String text = new String(block.bytes(), 0, block.length(), StandardCharsets.ISO_8859_1);
        Integer footerLineCount = format.options().footerLineCount();
        long endLine = block.firstLine() + text.lines().count();
        for (int line = 0; line < requireNonNullElse(footerLineCount, 0); line++) {
            text = FINAL_CHARACTERS.trimTrailingFrom(text);
            if (text.isEmpty() && block.length() > 0) {
                throw CsvText.createError(block.firstLine(), "skip_footer exceeds the rows of the file");
            }
            text = text.substring(0, FINAL_CHARACTERS.lastIndexIn(text) + 1);
        }
        String trimmed = FINAL_CHARACTERS.trimTrailingFrom(text);
        String lastLine = trimmed.substring(FINAL_CHARACTERS.lastIndexIn(trimmed) + 1);
        Matcher total = TOTAL_LINE.matcher(lastLine);
        if (footerLineCount == null
                && total.matches()
                && trimmed.indexOf(total.group(1)) >= trimmed.length() - lastLine.length()) {
            throw CsvText.createError(
                    block.firstLine() - 1 + trimmed.lines().count(),
                    "it may be a row or the totals of the others. Pass the option skip_footer=0 to load it, or skip_footer=1 to skip it");
        }
        String rows = layout.keepsEmptyRows() ? text : trimmed;
        skippedLines.addRange(
                requireNonNullElse(footerLineCount, 0) > 0 ? SkippedLines.Reason.FOOTER : SkippedLines.Reason.EMPTY,
                block.firstLine() + rows.lines().count(),
                endLine);
        return new CsvText.Block(block.bytes(), rows.length(), block.offset(), block.firstLine());
    }

    private BlockProfile profileBlock(CsvText.Block block, CsvLayout layout) {
        BlockProfile profile = new BlockProfile(block, layout);
        CsvRecords.parseBlock(block, layout, profile.skippedLines, profile);
        return profile;
    }
}
