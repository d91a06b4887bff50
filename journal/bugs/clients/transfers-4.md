# transfers-4: `mc mv` exits with 0 after refused deletes (open)

**Found by** an independent model that tested clients and connectors.

**Symptom.** With a `--no-delete` key, `mc mv --recursive` of mc 2025-08 copied 20 objects, printed an error for each source, and exited with 0. Nothing is lost, but each object is stored twice.

**Cause.** A fault of the client: it prints the refusal, so it has understood the answer. Ten other client commands exit with an error on the same answers.

**No answer avoids it,** by reading the source of mc: the code that removes the sources of a move only prints each error. Refusing the copy instead is impossible, since it looks like any other. The script is an expected failure.
