package dev.zaffre.bench.data;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * What a {@link LiveState} has done to {@code sales}.
 *
 * @param addedQuantities the units that corrections have added, by row
 * @param closedCustomerIds the customers who are to be erased. An ingested sale has NULL instead
 */
record SaleChanges(LiveState state, Long2IntMap addedQuantities, LongSet erasedCustomerIds, LongSet closedCustomerIds) {
    static final SaleChanges NONE =
            new SaleChanges(LiveState.NONE, new Long2IntOpenHashMap(), LongSet.of(), LongSet.of());

    static SaleChanges create(Dataset unchanged, LiveState state) {
        LivePlan plan = state.plan();
        Long2IntOpenHashMap addedQuantities = new Long2IntOpenHashMap();
        for (int index = 0; index < state.correctionCount(); index++) {
            for (long row : plan.listCorrectedRows(unchanged, index)) {
                addedQuantities.addTo(row, 1);
            }
        }
        return new SaleChanges(
                state,
                addedQuantities,
                plan.listErasedCustomerIds(unchanged, state.erasureCount()),
                plan.listErasedCustomerIds(unchanged, plan.erasureCount()));
    }
}
