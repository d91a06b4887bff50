"""The scenario of volumes-3, with one more drive, on which the inode of the index directory is cleared.

--control clears the inode of Pebble's OPTIONS file instead.
"""

import pathlib
import runpy
import sys

sys.argv.append("--index-inode")
runpy.run_path(str(pathlib.Path(__file__).with_name("volumes-3_damaged_auxiliary_inode.py")))
