"""The scenario of owners-2, with empty state directories and without an earlier release.

--control deletes those directories before the restore.
"""

import pathlib
import runpy
import sys

sys.argv.append("--empty")
runpy.run_path(str(pathlib.Path(__file__).with_name("owners-2_stale_state_directory_wins.py")))
