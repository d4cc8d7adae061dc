# A synchronization kept values that its source no longer had

**Found by** independent testing of the connectors (model-run).

| symptom | cause | fix |
| --- | --- | --- |
| A table that was created again, with files of the same names and sizes, kept its old rows | A file's key was its location and size | It also has the table id, and Delta's modification time or Iceberg's sequence number |
| A column that `RESTORE` brought back stayed NULL | A new last column was assumed to be in no loaded file | The kept files are read for it, and those with a value are loaded again |
| A changed name mapping had no effect | The stored description of a column lacked it | It has the mapped names |

**Cost.** A new column reads the footer of every file. A table with a name mapping is loaded whole once after the upgrade, and so is
an Iceberg table whose loaded snapshot has expired by then. Other tables convert their keys. Rows that were already wrong need `table replace`.

**Tests.** `SnapshotSourceTest`.
