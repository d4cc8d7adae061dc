package dev.zaffre.plan;

import dev.zaffre.columnar.Column;
import java.util.List;

/**
 * A distributed plan.
 *
 * @param images the images that {@code fragments} probe; they are built before any fragment starts
 * @param fragments a tree in which a fragment's id is its index, producers come first and the last one is ROOT
 * @param ordered whether the order of the result rows matters
 */
public record QueryPlan(
        List<Column> columns,
        List<ImageSpec> images,
        List<Fragment> fragments,
        boolean ordered,
        long estimatedRowCount,
        long estimatedRowSize) {

    public Fragment getRoot() {
        return fragments.getLast();
    }
}
