package dev.zaffre.dispatch.layout;

import dev.zaffre.exchange.SplitSet;
import org.jspecify.annotations.Nullable;

/**
 * The work of one SOURCE fragment. Each worker picks its own splits from those that it holds.
 *
 * @param taskCounts for each worker of the view; 0 if it takes no part
 * @param splitIds the bytes of a BitSet of the splits; absent for all splits of the table. Workers prune them, and account for the pruned ones too.
 * @param expectedSplits the splits that the end markers must account for
 */
@SuppressWarnings("ArrayRecordComponent") // Each worker parses these for each query; instances are never compared.
public record ScanSpec(byte[] taskCounts, byte @Nullable [] splitIds, SplitSet expectedSplits) {}
