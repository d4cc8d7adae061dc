# A cancelled statement kept its planning thread

An independent stress test submitted two statements that fold a quadratic `regexp_replace`, and disconnected. Other clients'
statements were not planned for 35 s. A statement with 800 references to a 3 MB parameter blocked all long statements.

Planning never checked whether its client had left. It now runs within `Cancellation`, which validation, binding, simplification,
estimation and the kernels check, and it ends after a minute even if the client waits. In the second case, `4 * bytes.length`
overflowed in `WireOutput`, so each write copied the whole array. The capacity is now computed as a `long`, and such a plan is refused
without being encoded.

A statement that needs over a minute of planning now fails. The time of the checks was not measured.
`CoordinatorLimitsTest.disconnectionStopsConstantFolding` and `planWhoseEncodingExceedsHeapIsRefused` show the bug, and
`WireOutputTest` checks the capacities.
