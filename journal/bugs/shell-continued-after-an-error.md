# A script continued after a failed statement, and CSV files changed text

**Found by** a model-run review of the defaults: a `DROP TABLE` ran after the `INSERT ... SELECT` that should have copied the table had
failed. And `--output` wrote `+4915...` as `'+4915...`, which a later load stored.

**Cause.** The shell continued as `psql` does, with a growing list of failures that ended a script anyway. It escaped formulas in every
CSV file, because it assumed that a spreadsheet would open it.

**Fix.** Every error ends the script, which replaces that list. CSV is exact, and `--format spreadsheet` escapes formulas.

**Tests.** `ShellTest.theFirstErrorEndsTheScriptButNotAnInteractiveSession`, `ClientToolsIT.aCsvFileIsExactAndTheSpreadsheetFormatEscapesFormulas`.
