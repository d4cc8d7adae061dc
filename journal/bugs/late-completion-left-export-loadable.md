# A late completion left a failed export loadable

**Found by** independent testing of the connectors (model-run). A proxy delayed one `CompleteMultipartUpload` until the cleanup had
deleted the marker, and `table add` then loaded a third of the rows.

**Cause.** The cleanup took a request that had timed out for one without effect, and aborted the uploads last.

**Fix.** It aborts first, and after a failed completion it keeps the marker. The order alone would not do: an abort does not prove that
a completion in progress has failed.

**Cost.** That prefix must be emptied before the next export, which the error says.

**Test.** `UrlCopyTest.aFileThatIsCompletedAfterItsExportHasFailedIsNotLoaded`.
