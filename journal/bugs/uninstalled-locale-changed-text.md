# A locale that was not installed changed text

**Found.** An independent test of imports ran with `LANG=C.UTF-8` and an `LC_TIME` that was not installed, as ssh often arranges.
Deleting `city <> 'Zürich'` also deleted Zürich, and two partition values became one.

**Cause.** The JVM falls back to ASCII if any category is not installed. `bin/zaffre` looked only for the name of ASCII in the
output of `locale charmap`, which then has a warning and `UTF-8`. The check of the arguments took U+FFFD for intended whenever the
original bytes were valid UTF-8.

**Fix.** The launcher uses `C.UTF-8` unless `locale charmap` prints only the name of another charmap than ASCII. An argument with
U+FFFD is refused unless the JVM decoded it as UTF-8.

**Cost.** None. Partition values that were stored as U+FFFD need `table replace`.

**Tests.** `ClientToolsIT.argumentsAreUtf8IfTheLocaleOfOneCategoryIsNotInstalled`.
