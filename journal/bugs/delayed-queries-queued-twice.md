# Delayed queries queued twice

**Found by** the [fault audit with seed 71](worker-cut-off-from-peers.md#runs). After full restarts on six cores, 85 requests waited for more than 30 s.

**Cause.** The cold cluster had a backlog of about 180 queries on a coordinator. Starved workers were suspected, and each repeated attempt went to the end of
the queue, as did a query that had waited for an image. Of 76 queries above 30 s, 58 had been repeated, and most of the others were joins.

**Fix.** An interactive query that started more than 3 s ago precedes the waiting queries of its own application. The shares of users and applications stay as they were.
Lowering its cost instead was rejected, because an overloaded user would then starve the others.

**Cost.** Newer queries of that application wait for the promoted ones; that was not measured.

**Tests.** `PlanAdmissionTest` and `FairQueueTest.aPromotedValueOvertakesOnlyThoseOfItsApplication`.
