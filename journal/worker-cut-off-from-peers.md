# A worker that was cut off from its peers delayed deletes and failed queries

The fault audit found deletes of 19 s while one worker reached the coordinators but no other worker.

- A copy from the worker that had rewritten a file failed after 10 s. The change replaced the receiver, kept the source, and waited again.
  The receivers now probe the source first. If one fails, all workers probe it, and the change takes other receivers or another holder.
- A broken link counted for 30 s, also after its partition had ended, so the previous victim ranked like the current one and queries
  avoided the wrong worker. A link now counts until a probe succeeds.

A rewrite costs two more round trips; that was not measured. A partition that starts during a copy still costs its timeout.
`RowChangeTest.aDeleteNeitherCopiesFromNorToAWorkerThatIsCutOffFromTheOthers` and `WorkerSessionTest.aLinkIsBrokenUntilAProbeSucceeds` show it.
