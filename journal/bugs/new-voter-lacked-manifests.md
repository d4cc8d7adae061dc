# A new voter had no manifests until its repair ended

**Found by** an independent test of the operator's tools, from the code; reproduced on separate processes.

**Symptom.** With a low `storage.repair_rate`, the worker that replaced a lost voter had no manifest 50 s after the loss. No table was lost in that run.

**Cause.** A worker copied manifests only at the start of a round, and a round lasts until it has tried every missing file.

**Fix.** While a round lasts longer than `storage.report_interval`, a second thread of a voter reports and copies the missing manifests. The
same run then had them 11 s after the loss, of which the replacement of the voter takes 10 s.

**Cost.** One thread on each worker. A voter reports at its usual interval during a repair too.

**Test.** `RedundancyTest.aWorkerThatBecomesAVoterDuringARepairCopiesTheManifests`.
