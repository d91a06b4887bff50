"""The scenario of consistency/1_late_retransmission_after_congestion.py, with a proxy that is paused when it loses its clients.

It then cannot reset its connections before their first retransmission. --control: the same without the congestion.
"""

import pathlib
import runpy
import sys

directory = pathlib.Path(__file__).parent.parent / "consistency"
sys.path.insert(0, str(directory))
sys.argv.append("--pause")
runpy.run_path(str(directory / "1_late_retransmission_after_congestion.py"))
