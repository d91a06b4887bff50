# A Parquet manifest's column index said that every ETag is empty

**Found** by an independent model's test of 0.4.0.

**How it showed.** In DataFusion, `WHERE e_tag = '...'` and `WHERE e_tag <> ''` both gave no rows. pyarrow, DuckDB and Polars do not prune by that index, and were right.

**Cause.** `parquet.SkipPageBounds("e_tag")` was meant to save the comparisons of random values. parquet-go then writes empty bounds instead of none.

**Fix.** The option is gone. Manifests of earlier releases keep their index.

**Test:** `TestColumnIndexBoundsContainTheValues`.
