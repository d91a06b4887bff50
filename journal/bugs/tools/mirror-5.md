# A pass that was not exact did not always say so

**Found** by an independent model's test of 0.4.0.

**How it showed.** `ls --apply-changes` into a pipe exited with 0 and an empty standard error, without a rename that was acknowledged during its pass.

**Cause.** The reason was printed only with `--output`. `diff` printed it only beside deletions, and `scan` only kept it in its summary.

**Fix.** `ls` prints it whenever it has followed the changes, and `diff` always. `scan` gives a `RuntimeWarning`.

**Tests:** `TestEveryOutputSaysThatItsPassIsNotExact`, `test_pass_that_is_not_exact_warns`.
