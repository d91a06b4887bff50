# Expiry deleted an object whose self-copy got 200

Found by an independent model's test of 0.4.0. Also filed as versions-1.

## How it showed

Without any fault, 2 to 4 of about 50 objects that were copied onto themselves during a scan were gone, although the copy had restarted their age.

## Cause

A rewrite that kept the ETag could succeed without a commit, just before any successor. That assumed that a condition tests only the ETag. An expiry tests the version of the record.

## Fix

No write takes effect just before a conditional one. The copy starts over, and gets 404.

That rule alone, as in the prototype, gave 503 after a second whenever the copy had sent its commit. The promise of the successor names its source, so it proves that the commit is excluded, and the copy now starts over then too.

## Test

`TestSelfCopyFailsIfItsObjectExpires`.

## Cost

A self-copy that loses to a conditional write is made again. If a further write has followed that one, it can get 503.
