"""Fast S3 listings: `accelerate` for boto3, and `scan` for pyarrow, pandas, Polars and DuckDB."""

import importlib
from typing import TYPE_CHECKING

__all__ = ["ScanError", "ScanReader", "ScanSummary", "accelerate", "scan"]

if TYPE_CHECKING:
    from shardwalk._accelerate import accelerate
    from shardwalk._process import ScanError, ScanSummary
    from shardwalk._scan import ScanReader, scan
else:
    _MODULES = {"accelerate": "_accelerate", "ScanError": "_process", "ScanSummary": "_process", "ScanReader": "_scan", "scan": "_scan"}

    def __getattr__(name: str) -> object:
        """Import on first use, so that `accelerate` does not load pyarrow, nor `scan` botocore."""
        if name not in _MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module(f"{__name__}.{_MODULES[name]}"), name)

    def __dir__() -> list[str]:
        return sorted([*globals(), *__all__])
