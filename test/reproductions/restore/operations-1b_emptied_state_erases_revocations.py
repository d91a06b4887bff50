"""The scenario of operations-1, on machines without the state directories."""

import pathlib
import runpy
import sys

sys.argv.append("--empty-state")
runpy.run_path(str(pathlib.Path(__file__).with_name("operations-1_restore_erases_revocations.py")))
