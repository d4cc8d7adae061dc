package dev.zaffre.execution.regex;

import dev.zaffre.common.Cancellation;
import dev.zaffre.execution.regex.Backtracker.Outcome;
import dev.zaffre.execution.regex.Node.Assertion;
import dev.zaffre.execution.regex.State.Accept;
import dev.zaffre.execution.regex.State.Branch;
import dev.zaffre.execution.regex.State.Capture;
import dev.zaffre.execution.regex.State.Check;
import dev.zaffre.execution.regex.State.Consume;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Searches by Pike's algorithm: all partial matches, called threads, advance together in the order of their precedence, and each
 * state has at most one. So a search takes at most one step for each pair of a state and a character.
 */
final class Automaton {
    private static final int VISITS_PER_CANCELLATION_CHECK = 1 << 16;

    /** Bounds the cost of {@link String#indexOf} for each character of the input. */
    private static final int MAX_PREFIX_LENGTH = 16;

    private final State start;
    private final int[] unsetSlots;
    private final boolean findsLongest;

    /** The first code points of the matches that start after index 0, or null if such a match may be empty. */
    private final @Nullable CodePointSet firstCodePoints;

    /** The text with which every match starts. */
    private final String prefix;

    private final @Nullable Backtracker backtracker;
    private final ThreadList pendingThreads = new ThreadList();
    private ThreadList threads = new ThreadList();
    private ThreadList previousThreads = new ThreadList();
    private long step = 1;
    private int visitCount;

    /** Threads share their slots, which are copied at each change. */
    private static final class ThreadList {
        State[] states = new State[8];
        int[][] slots = new int[8][];
        int size;

        void add(State state, int[] threadSlots) {
            if (size == states.length) {
                states = Arrays.copyOf(states, 2 * size);
                slots = Arrays.copyOf(slots, 2 * size);
            }
            states[size] = state;
            slots[size++] = threadSlots;
        }
    }

    /** If {@code findsLongest}, slot 0 is the start of the match, and precedence decides only among the longest matches. */
    Automaton(State start, int slotCount, boolean findsLongest) {
        this.findsLongest = findsLongest;
        this.start = start;
        unsetSlots = new int[slotCount];
        Arrays.fill(unsetSlots, -1);
        firstCodePoints = findFirstCodePoints(start, step);
        prefix = findPrefix(start);
        backtracker = Backtracker.create(start, findsLongest);
    }

    /** Returns the slots of the leftmost match from {@code startIndex} on, or null without one. */
    int @Nullable [] findMatch(String input, int startIndex) {
        if (backtracker == null || !backtracker.tryStartSearch(input, startIndex)) {
            return advanceThreads(input, startIndex);
        }
        int[] slots = unsetSlots.clone();
        int index = skipToCandidate(input, startIndex);
        Outcome outcome = backtracker.matchAt(input, index, slots);
        while (outcome == Outcome.MISMATCH && index < input.length()) {
            index = skipToCandidate(input, index + Character.charCount(input.codePointAt(index)));
            outcome = backtracker.matchAt(input, index, slots);
        }
        return switch (outcome) {
            case MATCH -> slots;
            case MISMATCH -> null;
            case STACK_OVERFLOW -> advanceThreads(input, index);
        };
    }

    private int @Nullable [] advanceThreads(String input, int startIndex) {
        int[] match = null;
        int index = startIndex;
        threads.size = 0;
        pendingThreads.size = 0;
        while (index <= input.length() && (match == null || threads.size > 0)) {
            if (threads.size == 0) {
                index = skipToCandidate(input, index);
                step++;
            }
            if (match == null) {
                addThreads(start, unsetSlots, input, index);
            }
            ThreadList current = threads;
            threads = previousThreads;
            previousThreads = current;
            threads.size = 0;
            step++;
            int codePoint = index < input.length() ? input.codePointAt(index) : -1;
            index += Character.charCount(codePoint);
            for (int thread = 0; thread < current.size; thread++) {
                if (findsLongest && match != null && current.slots[thread][0] > match[0]) {
                    break;
                }
                if (!(current.states[thread] instanceof Consume consume)) {
                    match = current.slots[thread];
                    if (findsLongest) {
                        continue;
                    }
                    // Without slots, a longer match is no better.
                    threads.size = match.length == 0 ? 0 : threads.size;
                    break;
                }
                if (codePoint >= 0 && consume.members.contains(codePoint)) {
                    addThreads(consume.next, current.slots[thread], input, index);
                }
            }
        }
        return match;
    }

    /** Adds a thread for each state that consumes or accepts, and that {@code firstState} reaches at {@code index}. */
    private void addThreads(State firstState, int[] firstSlots, String input, int index) {
        State state = firstState;
        int[] slots = firstSlots;
        while (true) {
            while (state.visitedStep != step) {
                state.visitedStep = step;
                if (++visitCount % VISITS_PER_CANCELLATION_CHECK == 0) {
                    Cancellation.throwIfCancelled();
                }
                if (state instanceof Branch branch) {
                    pendingThreads.add(branch.other, slots);
                    state = branch.preferred;
                } else if (state instanceof Capture capture) {
                    slots = slots.clone();
                    slots[capture.slot] = index;
                    state = capture.next;
                } else if (!(state instanceof Check check)) {
                    threads.add(state, slots);
                } else if (check.assertion.holdsAt(input, index)) {
                    state = check.next;
                }
            }
            if (pendingThreads.size == 0) {
                return;
            }
            state = pendingThreads.states[--pendingThreads.size];
            slots = pendingThreads.slots[pendingThreads.size];
        }
    }

    private int skipToCandidate(String input, int startIndex) {
        if (!prefix.isEmpty()) {
            int prefixIndex = input.indexOf(prefix, startIndex);
            return prefixIndex < 0 ? input.length() : prefixIndex;
        }
        if (startIndex == 0 || firstCodePoints == null) {
            return startIndex;
        }
        int index = firstCodePoints.getRangeCount() == 0 ? input.length() : startIndex;
        while (index < input.length()) {
            int codePoint = input.codePointAt(index);
            if (firstCodePoints.contains(codePoint)) {
                break;
            }
            index += Character.charCount(codePoint);
        }
        return index;
    }

    private static String findPrefix(State start) {
        StringBuilder prefix = new StringBuilder();
        State state = start;
        while (prefix.length() < MAX_PREFIX_LENGTH) {
            if (state instanceof Capture capture) {
                state = capture.next;
            } else if (state instanceof Consume consume && consume.members.getOnlyMember() >= 0) {
                prefix.appendCodePoint(consume.members.getOnlyMember());
                state = consume.next;
            } else {
                break;
            }
        }
        return prefix.toString();
    }

    private static @Nullable CodePointSet findFirstCodePoints(State start, long step) {
        List<CodePointSet> sets = new ArrayList<>();
        Deque<State> pending = new ArrayDeque<>(List.of(start));
        while (!pending.isEmpty()) {
            State state = pending.pop();
            if (state.visitedStep == step) {
                continue;
            }
            state.visitedStep = step;
            switch (state) {
                case Accept _ -> {
                    return null;
                }
                case Consume consume -> sets.add(consume.members);
                case Branch branch -> pending.addAll(List.of(branch.preferred, branch.other));
                case Capture capture -> pending.add(capture.next);
                case Check check ->
                    pending.addAll(check.assertion == Assertion.TEXT_START ? List.of() : List.of(check.next));
            }
        }
        return CodePointSet.ofUnion(sets);
    }
}
