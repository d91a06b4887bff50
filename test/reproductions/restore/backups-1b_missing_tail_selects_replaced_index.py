"""The scenario of backups-1, with a backup that lacks manifest-tail.

--control keeps that file.
"""

import pathlib
import runpy
import sys

sys.argv.append("--delete-tail")
runpy.run_path(str(pathlib.Path(__file__).with_name("backups-1_read_error_selects_replaced_index.py")))
