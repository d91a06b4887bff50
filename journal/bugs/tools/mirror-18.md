# An object with large non-ASCII headers could not be copied

**Found** by an independent model's test of 0.4.0.

**How it showed.** The second site answered `MetadataTooLarge` for headers that the first had accepted.

**Cause.** A GET adds RFC 2047 and a default type, and the limit of 8 KiB counted both.

**Fix.** It counts neither. The encoded headers have a limit of 24 KiB, because a client could pad them.

**Cost and limits.** Stored headers can be that large.

**Tests:** `TestReturnedHeadersCanBeStoredAgain`.
