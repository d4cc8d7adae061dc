# A large Redis reply counted as silence

- **Found by** an independent review of the project's records (model-run), as the open end of [an earlier fix](oversized-redis-field-stalled-other-queries.md).
- **Symptom:** a field whose transfer took over 4 s closed the connection that all queries share, and each retry requested it again.
- **Cause:** only a complete reply counted as progress. A row above the size limit was also requested although `HSTRLEN` had measured it.
- **Fix:** every part of a reply counts as progress of its server, and a measured row above the limit fails before it is requested.
- **Cost:** one look at the oldest command for each read from the socket. It was not measured. Other lookups on that connection still wait for the transfer.
- **Test:** `RedisPipelineTest.aFieldThatArrivesSlowlyIsNoSilence`. The early refusal has no test of its own.
