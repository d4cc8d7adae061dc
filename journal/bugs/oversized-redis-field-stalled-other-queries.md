# An oversized Redis field failed the lookups of other queries

- **Found by** an independent test of the clients and connectors.
- **Symptom:** a query of a 300 MB field got a timeout instead of the size error, and other queries stalled for 16 s and failed.
- **Cause:** the client buffered the whole value before its size was checked. The shared connection completed no reply meanwhile, so it
  was closed as silent, and each retry requested the value again.
- **Fix:** `ReplySizeFilter` discards a value above the limit as it arrives, and passes on only its length.
- **Cost:** the lines of each reply are scanned once more. It was not measured.
- **Later:** [its transfer no longer counts as silence](slow-redis-reply-counted-as-silence.md).
- **Test:** `ReplySizeFilterTest`.
