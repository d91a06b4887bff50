"""Local clusters, clients and faults for the reproduction scripts. The runner adds the parent directory to PYTHONPATH."""
