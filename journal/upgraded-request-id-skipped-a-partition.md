# An upgraded request id skipped another partition's files

**Found by** an independent test of the fix for linked files. `fa81c96` appended `batch` with an id. After the upgrade, the same id with identical files in `day=3/batch` gave "Nothing changed" instead of a refusal.

**Cause.** That fix changed the separator before a tag's directory hashes, and ignored the hashes behind the earlier one.

**Fix.** Both count. **Cost:** a true repeat of such an append is refused if a link now gives it a partition value.

**Still open.** The tags of `4458f3c` have no hashes, so the reuse cannot be told from a repeat whose directory gave no value then.

**Test.** `AppendIdentityTest`.
