# `--exclude '{raw/,tmp/}' --delete` deleted the excluded files

**Found** by an independent model's test of 0.4.0, twice (also mirror-8).

**How it showed.** The files were deleted, with status 0 and no warning.

**Cause.** The rules for slashes were applied to the whole pattern, so the tree's pattern became `{raw/,tmp/}/**`. Likewise one slash anchored every alternative.

**Fix.** `ParsePattern` expands the braces first, for every command. It refuses what looks like another language: `{01..12}`, which the endpoint flags do accept, `{a, b}`, `!a`, `[[:digit:]]`, `logs\a`, a carriage return. `ls`, `undelete` and `scan` also refuse `logs/` and a pattern that is relative to their prefix. The matcher itself is unchanged, because scope records store patterns, and must keep their meaning.

**Cost and limits.** Such a pattern now fails a job. The message says what to write.

**Tests:** `TestPatternCoversTheDirectoriesThatItMatches`, and the three tests of `pattern_syntax_test.go`.
