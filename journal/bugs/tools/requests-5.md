# requests-5: three gaps in the fixes of `diff` and `ls`

Found by an independent model that tested the fixes of requests.

## How it showed

One common marker tied a manifest with a record of version 1 to another store's bucket. `a/{**,q}/b` no longer matched `a/b`. A CSV manifest that was converted to Parquet with renamed columns kept its escapes unnoticed.

## Cause

The bound of [W3](W3.md) covered only manifests without a record. The translation of a pattern looked for the slash directly after `**`. The spelling was guessed from column names.

## Fix

With origins that cannot be compared, deletions may be ten times the common objects. A slash after braces is moved into each alternative. Every manifest without a valid record has an uncertain spelling.

## Rejected and failed attempts

The bound of one deletion for each common object would refuse ordinary uses of released manifests.

## Tests

`TestOneCommonObjectDoesNotTieAManifestToABucket` and `TestOnlyDoubleStarSpansSegments`. The finder's script held in 3 of 3 runs.

## Cost

A released manifest needs `--allow-other-location` once about nine tenths of its objects are deleted. One marker still covers up to ten deletions.
