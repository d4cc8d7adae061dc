# A silent rack delayed the lookup joins of other workers by seconds

- **Found by** an independent design review (model-run), after a cut-off rack had cost 6.8 s on 300 machines.
- **Symptom:** with six workers in three racks, pausing one rack delayed a join of 40 ms to 5.6 s.
- **Causes:** a worker's two parents for barriers were chosen without regard to racks, and a round tried only one alternative before it waited for half of `lookup.timeout`.
  Three or more silent owners counted as overload, which is awaited for 5 s, and a large rack always has as many. Every attempt also replaced the worker's topology with that of its coordinator's view.
- **Fix:** two coordinators come first at every size, then two workers in different racks, and a late round tries each in turn. Owners of one rack count as one failure, and an interactive join
  waits for no overload. A worker keeps the view of one coordinator while that sends attempts. See [pushed barriers](../pushed-lookup-barriers.md).
- **Result:** the slowest query of the same script took 1.15 s, which includes the second until the rack is suspected. Not measured above six workers.
- **Cost:** in a small cluster too, each coordinator follows the store and reads the changed rows, and a third worker may follow it.
- **Tests:** `PeerTopologyTest`, `BarrierPushTest.aBarrierPassesEverySilentParent`, `OwnerTest.severalSilentOwnersAreNoOverloadIfTheyShareARackOrTheJoinIsInteractive`.
