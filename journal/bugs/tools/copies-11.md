# A sync of a busy directory failed in most runs

**Found** by an independent model that attacked the fixes of this release. The fix of [mirror-17](mirror-17.md) caused it.

**How it showed.** While 2,000 files of 40 to 60 bytes were rewritten in place, 12 of 15 runs refused some replacements as only copies.

**Cause.** Every version that was overwritten before its read counted as possibly renamed, and soon every size was among them.

**Fix.** A file that has grown in place has not moved. That alone still failed 2 of 3 runs of the script, because a rewrite truncates first. So a small file whose name remains now only causes another listing. The script then held 4 times in 4.

**Cost and limits.** After the last listing, such a file no longer protects its content under another name.

**Tests:** `TestSmallFileThatIsRewrittenFailsNoOtherReplacement`.
