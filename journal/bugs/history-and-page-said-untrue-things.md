# The history and the page said untrue things

**Found by** independent testing of the operator's tools (model-run).

| symptom | cause | fix |
| --- | --- | --- |
| An export that an administrator had cancelled was `FINISHED` | Any end of a spooled query counted as its client's | It is `CANCELLED` if another user deletes it, or if a PostgreSQL session fails while it sends the rows |
| A running query had used no CPU | Workers report their work when they release a query | The sums are NULL in `system.queries`, and "pending" on the page |
| A PostgreSQL statement lacked its outer comments | The session kept the text from the first to the last token | It keeps a second text for the history. The plan cache and the admission still use the first, so a trace id in a comment costs nothing |
| With the cluster down, a scrolled page showed active workers | The error was at the top of the page | The error stays in view, the other data is dimmed, and the workers are removed |
| The details lacked the documented cancel button | The documentation was wrong | It names the button of the query's row |

A deletion by the query's own user name, as is every one without a users file, cannot be told from a client that needs no more rows, and stays `FINISHED`.

**Tests.** `WebPageTest`, in Chromium, and `SystemTablesTest.aPostgresStatementIsRecordedWithItsComments`.
