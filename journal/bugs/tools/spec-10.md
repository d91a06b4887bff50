# A PUT that got 200 with an error document counted as a copy

**Found** by an independent model's test of 0.4.0.

**How it showed.** On a mock, the new name of a renamed file was missing, `--delete` removed the old one, and the status was 0.

**Cause.** `fetchHeader` discarded the body, and an empty ETag was accepted.

**Fix.** Every request of the client checks a 200 for an `Error` document, which is retried as a 500. A PUT, copy or completion of a sync without an ETag fails. The [confirmation](spec-5.md) covers a store that also invents the ETag.

**Cost and limits.** A store that returns no ETags is refused.

**Tests:** `TestStatus200WithoutAWriteIsNoCopy`, `TestWriteThatTheDestinationAcknowledgesAndDropsFails`.
