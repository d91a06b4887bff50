"""The scenario of operations-1, with an operator who empties the cache directories completely.

--control leaves the configuration directory writable, so the state is kept there.
"""

import pathlib
import runpy
import sys

sys.argv.append("--empty-state")
runpy.run_path(str(pathlib.Path(__file__).with_name("1_restore_erases_revocations.py")))
