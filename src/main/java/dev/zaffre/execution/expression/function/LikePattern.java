package dev.zaffre.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.zaffre.columnar.Strings;
import dev.zaffre.common.ErrorCode;
import dev.zaffre.common.UserText;
import dev.zaffre.common.ZaffreException;
import dev.zaffre.memory.Buffer;
import dev.zaffre.memory.ByteArena;
import dev.zaffre.memory.NativeMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PrimitiveIterator;

/**
 * A LIKE pattern, split at each {@code %} into segments with a fixed number of code points. The first segment is a
 * prefix, the last a suffix, and each other takes its leftmost match, so a match never backtracks across segments.
 */
final class LikePattern {
    private static final int MAX_QUOTED_LENGTH = 200;

    /** {@code wildcardCount} arbitrary code points, then {@code length} literal bytes. */
    private record Piece(int wildcardCount, long address, int length) {}

    private final Piece[][] segments;
    private final int suffixCodePointCount;

    /** The longest piece between two {@code %}, or an empty one. */
    private final Piece infix;

    /** Compiles {@code text}; the pattern is valid for as long as {@code literalBytes} is. */
    LikePattern(String text, int escape, ByteArena literalBytes) {
        List<Piece[]> parsedSegments = new ArrayList<>();
        List<Piece> pieces = new ArrayList<>();
        StringBuilder literal = new StringBuilder();
        int wildcardCount = 0;
        int codePointCount = 0;
        for (PrimitiveIterator.OfInt codePoints = text.codePoints().iterator(); codePoints.hasNext(); ) {
            int codePoint = codePoints.nextInt();
            codePointCount++;
            if (codePoint == escape) {
                if (!codePoints.hasNext()) {
                    throw new ZaffreException(
                            ErrorCode.INVALID_VALUE,
                            "The LIKE pattern '" + UserText.truncateText(text, MAX_QUOTED_LENGTH)
                                    + "' ends with its escape character");
                }
                literal.appendCodePoint(codePoints.nextInt());
            } else if (codePoint == '%') {
                pieces.add(takePiece(wildcardCount, literal, literalBytes));
                parsedSegments.add(pieces.toArray(Piece[]::new));
                pieces.clear();
                wildcardCount = 0;
                codePointCount = 0;
            } else if (codePoint != '_') {
                literal.appendCodePoint(codePoint);
            } else if (literal.isEmpty()) {
                wildcardCount++;
            } else {
                pieces.add(takePiece(wildcardCount, literal, literalBytes));
                wildcardCount = 1;
            }
        }
        pieces.add(takePiece(wildcardCount, literal, literalBytes));
        parsedSegments.add(pieces.toArray(Piece[]::new));
        segments = parsedSegments.toArray(Piece[][]::new);
        suffixCodePointCount = codePointCount;
        infix = parsedSegments.stream()
                .limit(segments.length - 1)
                .skip(1)
                .flatMap(Arrays::stream)
                .max(Comparator.comparingInt(Piece::length))
                .orElse(new Piece(0, 0, 0));
    }

    private static Piece takePiece(int wildcardCount, StringBuilder literal, ByteArena literalBytes) {
        byte[] bytes = literal.toString().getBytes(UTF_8);
        literal.setLength(0);
        long address = literalBytes.allocate(bytes.length);
        NativeMemory.copyFromArray(bytes, 0, address, bytes.length);
        return new Piece(wildcardCount, address, bytes.length);
    }

    boolean hasInfix() {
        return infix.length() > 0;
    }

    /**
     * Stores 1 or 0 for each of a run of adjacent flat {@code strings}. One search for the infix passes all the strings that
     * lack it.
     */
    void matchRun(Buffer strings, int firstRow, int endRow, Buffer output) {
        long runEnd = strings.getLong(2L * endRow - 2) + strings.getLong(2L * endRow - 1);
        long infixStart = Long.MIN_VALUE;
        for (int row = firstRow; row < endRow; row++) {
            long start = strings.getLong(2L * row);
            long end = start + strings.getLong(2L * row + 1);
            if (infixStart < start) {
                long position = Utf8.find(start, runEnd, infix.address(), infix.length());
                infixStart = position == Utf8.NOT_FOUND ? runEnd : position;
            }
            output.setLong(row, infixStart < end && matches(start, end) ? 1 : 0);
        }
    }

    /** Returns whether the UTF-8 bytes between two addresses match. */
    boolean matches(long start, long end) {
        long position = matchPieces(segments[0], 0, start, end);
        int lastIndex = segments.length - 1;
        if (lastIndex == 0) {
            return position == end;
        }
        for (int index = 1; index < lastIndex && position != Utf8.NOT_FOUND; index++) {
            position = findSegment(segments[index], position, end);
        }
        return position != Utf8.NOT_FOUND
                && matchPieces(segments[lastIndex], 0, Utf8.skipBack(position, end, suffixCodePointCount), end) == end;
    }

    /** Returns the end of the leftmost match of a segment. */
    private static long findSegment(Piece[] pieces, long start, long end) {
        Piece first = pieces[0];
        for (long position = skipWildcards(first, start, end); position != Utf8.NOT_FOUND; position++) {
            position = Utf8.find(position, end, first.address(), first.length());
            if (position == Utf8.NOT_FOUND) {
                break;
            }
            long matchEnd = matchPieces(pieces, 1, position + first.length(), end);
            if (matchEnd != Utf8.NOT_FOUND) {
                return matchEnd;
            }
            Utf8.checkLongSearch(start, end);
        }
        return Utf8.NOT_FOUND;
    }

    /** Returns the end of the match, at {@code start}, of the pieces from {@code firstIndex} on. */
    private static long matchPieces(Piece[] pieces, int firstIndex, long start, long end) {
        long position = start;
        for (int index = firstIndex; index < pieces.length; index++) {
            Piece piece = pieces[index];
            position = skipWildcards(piece, position, end);
            if (position == Utf8.NOT_FOUND
                    || piece.length() > end - position
                    || (piece.length() > 0 && !Strings.areEqual(position, piece.address(), piece.length()))) {
                return Utf8.NOT_FOUND;
            }
            position += piece.length();
        }
        return position;
    }

    private static long skipWildcards(Piece piece, long start, long end) {
        if (piece.wildcardCount() == 0) {
            return start;
        }
        long lastWildcard = Utf8.skip(start, end, piece.wildcardCount() - 1L);
        if (lastWildcard == end) {
            return Utf8.NOT_FOUND;
        }
        long position = Utf8.findNext(lastWildcard, end);
        Utf8.requireValidRange(start, position);
        return position;
    }
}
