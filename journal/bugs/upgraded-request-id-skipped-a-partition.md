# An upgraded request id skipped another partition's files

**Found by** an independent test of the fix for linked files. `fa81c96` appended `batch` with an id. After the upgrade, the same id with identical files in `day=3/batch` gave "Nothing changed" instead of a refusal.

**Cause.** That fix changed the separator before a tag's directory hashes, and ignored the hashes behind the earlier one.

**Attempt.** Trusting the earlier hashes restored the refusal. But they lack the directories behind links, so an independent test then got unchanged repeats stored twice, in 13 of 120 layouts,
and true repeats with an id refused. It was undone.

**Still open.** In an earlier release's tag, the reuse cannot be told from a repeat whose directory gave no value then.

**Test.** `AppendIdentityTest`.
