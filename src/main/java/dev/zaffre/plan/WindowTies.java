package dev.zaffre.plan;

/** Finds the windows whose values may depend on the order of rows that are tied in the window's order. */
public final class WindowTies {
    private WindowTies() {}

    public static boolean dependsOnTieOrder(PlanNode.Window window) {
        return window.calls().stream().anyMatch(call -> switch (call.function()) {
            case RANK, DENSE_RANK -> false;
            case COUNT_ROWS, COUNT, SUM, MIN, MAX ->
                call.frame().start().kind() == WindowFrame.Kind.ROW
                        || call.frame().end().kind() == WindowFrame.Kind.ROW;
            default -> true;
        });
    }
}
