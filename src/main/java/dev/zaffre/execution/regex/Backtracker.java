package dev.zaffre.execution.regex;

import dev.zaffre.common.Cancellation;
import dev.zaffre.execution.regex.State.Accept;
import dev.zaffre.execution.regex.State.Branch;
import dev.zaffre.execution.regex.State.Capture;
import dev.zaffre.execution.regex.State.Check;
import dev.zaffre.execution.regex.State.Consume;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Searches a short input depth first, which is several times faster than {@link Automaton}'s threads and finds the same match. It
 * visits each pair of a state and an index at most once, so a search still takes linear time.
 */
final class Backtracker {
    /** The stack's largest size, the visits and the arrays of states. */
    static final long HEAP_BYTES = 8 << 10;

    /** One word for each index records the visited states. */
    private static final int MAX_STATE_COUNT = Long.SIZE;

    private static final int MAX_INPUT_LENGTH = 255;
    private static final int MAX_STACK_SIZE = 1 << 10;
    private static final int SEARCHES_PER_CANCELLATION_CHECK = 64;

    /** The result of {@link #matchAt}. */
    enum Outcome {
        MATCH,
        MISMATCH,
        STACK_OVERFLOW
    }

    private final boolean findsLongest;
    private final State[] states;
    /** For each state, the number of its next or preferred state. */
    private final int[] nextNumbers;

    private final int[] otherNumbers;
    private final long[] visitedStates = new long[MAX_INPUT_LENGTH + 1];
    /** Pairs of a state's number and an index, or of the complement of a slot and its previous value. */
    private int[] stack = new int[16];

    private int searchCount;

    private Backtracker(List<State> stateList, boolean findsLongest) {
        this.findsLongest = findsLongest;
        states = stateList.toArray(State[]::new);
        nextNumbers = new int[states.length];
        otherNumbers = new int[states.length];
        for (int number = 0; number < states.length; number++) {
            List<State> targets = listTargets(states[number]);
            if (!targets.isEmpty()) {
                nextNumbers[number] = stateList.indexOf(targets.getFirst());
                otherNumbers[number] = stateList.indexOf(targets.getLast());
            }
        }
    }

    /** Returns null if the automaton has too many states. */
    static @Nullable Backtracker create(State start, boolean findsLongest) {
        List<State> states = new ArrayList<>(List.of(start));
        for (int number = 0; number < states.size() && states.size() <= MAX_STATE_COUNT; number++) {
            for (State target : listTargets(states.get(number))) {
                if (!states.contains(target)) {
                    states.add(target);
                }
            }
        }
        return states.size() <= MAX_STATE_COUNT ? new Backtracker(states, findsLongest) : null;
    }

    /** Prepares the calls of {@link #matchAt} from {@code startIndex} on, and returns whether {@code input} is short enough. */
    boolean tryStartSearch(String input, int startIndex) {
        if (input.length() > MAX_INPUT_LENGTH || startIndex > input.length()) {
            return false;
        }
        if (++searchCount % SEARCHES_PER_CANCELLATION_CHECK == 0) {
            Cancellation.throwIfCancelled();
        }
        Arrays.fill(visitedStates, startIndex, input.length() + 1, 0);
        return true;
    }

    /** Tries a match that starts at {@code startIndex}. A mismatch leaves {@code slots} unchanged. */
    Outcome matchAt(String input, int startIndex, int[] slots) {
        int number = 0;
        int index = startIndex;
        int stackSize = 0;
        int[] longestSlots = null;
        int longestEnd = -1;
        while (true) {
            State state = states[number];
            long visited = visitedStates[index];
            visitedStates[index] = visited | (1L << number);
            boolean advances = true;
            if ((visited & (1L << number)) != 0) {
                advances = false;
            } else if (state instanceof Consume consume) {
                int codePoint = index < input.length() ? input.codePointAt(index) : -1;
                advances = codePoint >= 0 && consume.members.contains(codePoint);
                index += Character.charCount(codePoint);
            } else if (state instanceof Check check) {
                advances = check.assertion.holdsAt(input, index);
            } else if (state instanceof Accept) {
                if (!findsLongest || index == input.length()) {
                    return Outcome.MATCH;
                }
                if (index > longestEnd) {
                    longestEnd = index;
                    longestSlots = slots.clone();
                }
                advances = false;
            } else if (stackSize == stack.length && !tryGrowStack()) {
                return Outcome.STACK_OVERFLOW;
            } else if (state instanceof Capture capture) {
                stack[stackSize++] = ~capture.slot;
                stack[stackSize++] = slots[capture.slot];
                slots[capture.slot] = index;
            } else {
                stack[stackSize++] = otherNumbers[number];
                stack[stackSize++] = index;
            }
            number = nextNumbers[number];
            while (!advances) {
                if (stackSize == 0) {
                    if (longestSlots == null) {
                        return Outcome.MISMATCH;
                    }
                    System.arraycopy(longestSlots, 0, slots, 0, slots.length);
                    return Outcome.MATCH;
                }
                index = stack[--stackSize];
                number = stack[--stackSize];
                advances = number >= 0;
                if (!advances) {
                    slots[~number] = index;
                }
            }
        }
    }

    private boolean tryGrowStack() {
        if (stack.length == MAX_STACK_SIZE) {
            return false;
        }
        stack = Arrays.copyOf(stack, 2 * stack.length);
        return true;
    }

    private static List<State> listTargets(State state) {
        return switch (state) {
            case Accept _ -> List.of();
            case Consume consume -> List.of(consume.next);
            case Branch branch -> List.of(branch.preferred, branch.other);
            case Capture capture -> List.of(capture.next);
            case Check check -> List.of(check.next);
        };
    }
}
