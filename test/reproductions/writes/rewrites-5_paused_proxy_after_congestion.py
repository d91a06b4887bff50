"""The scenario of consistency-1_late_retransmission_after_congestion.py, with a proxy that is paused when it loses its clients.

It then cannot reset its connections before their first retransmission. --control: the same without the congestion.
"""

import pathlib
import runpy
import sys

sys.argv.append("--pause")
runpy.run_path(str(pathlib.Path(__file__).with_name("consistency-1_late_retransmission_after_congestion.py")))
