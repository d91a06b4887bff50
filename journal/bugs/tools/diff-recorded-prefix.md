# `diff` of two manifests named keys differently than `diff` with their location

Found by a model that ran the manual's jobs as a new user.

## How it showed

`diff old s3://b/p/` printed `a`, but `diff old new`, for two manifests of `p/`, printed `p/a`. The same `rclone copy b/p --files-from` then copied nothing, and exited with 0.

## Cause

Only a location gave a comparison its prefix. The rule is older than scope records.

## Fix

A manifest stands for the location that its record names: names are relative to the prefix of `NEW`, or of `OLD` if only that has a record. A key outside it is an error, never a line in another form.
The prefix is applied after both manifests have been verified, so a stale record cannot shift the names. `--prefix` sets it for manifests without records.

Whole keys everywhere would have been the other consistent rule. Two locations with different prefixes have no common whole key, so it fails there.

## Test

`TestTwoManifestsNameKeysAsTheirLocationDoes`.
