# Small results took the spool's reserve for pages

**Found** by a developer, during [a drain beside 56 idle exports](queued-results-starved-the-coordinator.md).

**Symptom.** A spool of 68MB held 35 idle exports, each estimated at 16 KB. Every fetch of 20,000 rows (0.7 MB) was `PAGE_TOO_LARGE` after 10 s, with 6 MB free.

**Cause.** Pages could fill the spool to nine tenths, and the bytes of small results counted toward that. An underestimated result is small at first.
These results therefore used the fifth that is kept for pages, while most of their own tenth stayed free. The page of a result that was still small
also had to leave the headroom of its user.

**Attempt.** Small results of up to 7.5% of the capacity, or of a user's `spool_limit`, did not count against pages. The page of a small result could use the
share of pages too. Three such exports were read in 0.3 to 0.7 s each, without a refusal. The first change alone left five refusals.

**Undone.** Pages could then leave less than the headroom of small results. In an independent test, twenty idle underestimated exports made 16 of 16 small queries `BUSY`,
even `SELECT 1`. That is worse than a page that succeeds with a smaller limit.

**What remains.** A page is still refused after `spool.page_timeout` if others really hold the space, as `docs/api.md` says. A page has exactly `limit` rows and
can be fetched again, so each idle client keeps one. A bounded spool could otherwise only wait for those clients, or drop their queries.
The only other source of the error, the size limit of a Flight batch, does not depend on other queries.

**Test.** `SpoolTest.underestimatedResultsLeaveSpaceForPages` is an expected failure.
