package dev.zaffre.execution.sort;

/** A tournament among the next rows of merge inputs. An input without a row loses every match. */
final class LoserTree {
    private final MergeInput[] inputs;
    private final RowOrder order;
    /** The loser of the match at each inner node. The root is node 1, and the leaf of input i is {@code length + i}. */
    private final int[] losers;
    /** The prefix words of each input's next row. */
    private final long[] firstWords;

    private final long[] secondWords;
    private int winner;

    /** Plays every match; there is at least one input, and each has a row or has ended. */
    LoserTree(MergeInput[] inputs, RowOrder order) {
        this.inputs = inputs;
        this.order = order;
        losers = new int[inputs.length];
        firstWords = new long[inputs.length];
        secondWords = new long[inputs.length];
        winner = playSubtree(1);
    }

    /** Returns the index of the input whose next row sorts first. */
    int getWinner() {
        return winner;
    }

    /** Replays the matches of the winner, after it has moved to another row or has ended. */
    void replay() {
        int candidate = winner;
        loadWords(candidate);
        long firstWord = firstWords[candidate];
        for (int node = (losers.length + candidate) >>> 1; node > 0; node >>>= 1) {
            int opponent = losers[node];
            long opponentWord = firstWords[opponent];
            long swapMask = opponentWord == firstWord
                    ? getTieMask(opponent, candidate)
                    : KeyWords.getLessMask(opponentWord, firstWord);
            int swappedBits = (opponent ^ candidate) & (int) swapMask;
            losers[node] = opponent ^ swappedBits;
            candidate ^= swappedBits;
            firstWord ^= (firstWord ^ opponentWord) & swapMask;
        }
        winner = candidate;
    }

    /** Returns whether no other input has a row that sorts before the last row of the winner's batch. */
    boolean isWinningBatchFirst() {
        MergeInput input = inputs[winner];
        for (int node = (losers.length + winner) >>> 1; node > 0; node >>>= 1) {
            MergeInput other = inputs[losers[node]];
            if (other.hasRow()
                    && order.compareRowsTotally(other.batch, other.nextRow, input.batch, input.batch.rowCount() - 1)
                            < 0) {
                return false;
            }
        }
        return true;
    }

    private int playSubtree(int node) {
        if (node >= losers.length) {
            loadWords(node - losers.length);
            return node - losers.length;
        }
        int left = playSubtree(2 * node);
        int right = playSubtree(2 * node + 1);
        boolean isRightFirst = firstWords[right] == firstWords[left]
                ? getTieMask(right, left) != 0
                : firstWords[right] < firstWords[left];
        losers[node] = isRightFirst ? left : right;
        return isRightFirst ? right : left;
    }

    private void loadWords(int inputIndex) {
        MergeInput input = inputs[inputIndex];
        boolean hasRow = input.hasRow();
        firstWords[inputIndex] = hasRow ? input.firstWords[input.nextRow] : Long.MAX_VALUE;
        secondWords[inputIndex] = hasRow ? input.secondWords[input.nextRow] : Long.MAX_VALUE;
    }

    /** Returns -1 if input {@code index} sorts before {@code otherIndex}, whose first word is the same, and 0 otherwise. */
    private long getTieMask(int index, int otherIndex) {
        if (secondWords[index] != secondWords[otherIndex]) {
            return KeyWords.getLessMask(secondWords[index], secondWords[otherIndex]);
        }
        return isRowBefore(inputs[index], inputs[otherIndex]) ? -1 : 0;
    }

    private boolean isRowBefore(MergeInput left, MergeInput right) {
        if (!left.hasRow() || !right.hasRow()) {
            return left.hasRow();
        }
        return order.compareRowsTotally(left.batch, left.nextRow, right.batch, right.nextRow) < 0;
    }
}
