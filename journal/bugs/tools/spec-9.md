# `diff` ignored Parquet's logical types

**Found** by an independent model's test of 0.4.0.

**How it showed.** After DuckDB had saved a manifest with a local timestamp or a decimal size, every key was `changed`. A `uint32` size of 3 GiB was refused as negative.

**Cause.** Only the physical types were checked.

**Fix.** A timestamp without a zone is unknown, like such text, so `--times` refuses it. A decimal with a scale is refused, and an unsigned size is read as one.

**Test:** `TestDiffHonorsTheLogicalTypesOfParquet`.
