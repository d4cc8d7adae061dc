# ALTER TABLE SET removed the length of a new column

Independent testing of stored data (model-run) added a `varchar(n)` column during the first batch of a layout change. Longer strings were accepted afterwards.

**Cause.** That batch committed all properties as the statement had copied them. It also found its table by name a second time, after the check of its owner. `table replace`
likewise committed the layout, constraints and owner of its start.

**Fix.** The batch takes the constraints from the version on which it commits, and the statement keeps its table's id. `table replace` writes its files again if what they inherit has changed.

**Cost.** That repeated load.

**Tests.** `AlterTableTest.aColumnThatIsAddedDuringTheFirstBatchKeepsItsLength` and `ConcurrentReplacementTest.aReplacementInheritsTheLayoutThatAConcurrentChangeHasSet`.
