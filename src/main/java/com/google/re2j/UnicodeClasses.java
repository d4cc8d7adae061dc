package com.google.re2j;

import java.lang.reflect.Constructor;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Extends the library's classes of letters and spaces from ASCII to Unicode. It has no option for that. */
final class UnicodeClasses {
    private UnicodeClasses() {}

    static void replaceAsciiClasses() {
        IntPredicate isAlphanumeric = codePoint -> Character.isAlphabetic(codePoint) || Character.isDigit(codePoint);
        IntPredicate isPrintable = codePoint -> Character.isDefined(codePoint)
                && !Character.isISOControl(codePoint)
                && codePoint != 0x2028
                && codePoint != 0x2029;
        int[] word = listRanges(isAlphanumeric.or(codePoint -> codePoint == '_'));
        // Java also counts the ASCII separators from 0x1C to 0x1F.
        int[] space =
                listRanges(codePoint -> Character.isWhitespace(codePoint) && (codePoint < 0x1C || codePoint > 0x1F));
        replaceClass(CharGroup.PERL_GROUPS, "\\w", "\\W", word);
        replaceClass(CharGroup.PERL_GROUPS, "\\s", "\\S", space);
        Map.of(
                        "alpha", listRanges(Character::isAlphabetic),
                        "alnum", listRanges(isAlphanumeric),
                        "upper", listRanges(Character::isUpperCase),
                        "lower", listRanges(Character::isLowerCase),
                        "print", listRanges(isPrintable),
                        "graph", listRanges(isPrintable.and(codePoint -> !Character.isWhitespace(codePoint))),
                        "word", word,
                        "space", space)
                .forEach((name, ranges) ->
                        replaceClass(CharGroup.POSIX_GROUPS, "[:" + name + ":]", "[:^" + name + ":]", ranges));
    }

    private static void replaceClass(Map<String, CharGroup> groups, String name, String negatedName, int[] ranges) {
        try {
            Constructor<CharGroup> constructor = CharGroup.class.getDeclaredConstructor(int.class, int[].class);
            constructor.setAccessible(true);
            groups.put(name, constructor.newInstance(1, ranges));
            groups.put(negatedName, constructor.newInstance(-1, ranges));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("RE2/J has no constructor CharGroup(int, int[])", e);
        }
    }

    /** Returns the first and last code point of each range. The last code point of Unicode is no member. */
    private static int[] listRanges(IntPredicate isMember) {
        IntStream.Builder bounds = IntStream.builder();
        boolean isInRange = false;
        for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
            if (isMember.test(codePoint) != isInRange) {
                bounds.add(isInRange ? codePoint - 1 : codePoint);
                isInRange = !isInRange;
            }
        }
        return bounds.build().toArray();
    }
}
