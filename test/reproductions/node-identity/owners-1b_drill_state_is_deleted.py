"""The scenario of owners-1, with an operator who deletes the drill's state directories before the original starts.

--control gives the drill another cache_dir.
"""

import pathlib
import runpy
import sys

sys.argv.append("--clean")
runpy.run_path(str(pathlib.Path(__file__).with_name("owners-1_drill_takes_original_state.py")))
