# A command waited a day for a silent coordinator

**Found** by an independent test of the libraries' failure modes.

**Symptom.** `table append` still waited 90 s after its coordinator was paused.

**Cause.** The call has a timeout of one day, and relied on the connection closing. A pause, a partition or a power loss closes nothing.

**Fix.** Each command that calls a coordinator pings it once a second, and closes the connection after 20 s without any message. A change
is then reported as in doubt. The silence is counted in ticks, so a paused command does not blame the coordinator. The error for an
unknown request counts as a response, so earlier coordinators work too.

**Cost.** A command whose coordinator pauses for over 20 s has to be repeated.

**Test.** `WriterOptionTest.aChangeWaitsOnlyWhileItsCoordinatorResponds`.
