// Package reproductions runs the scripts in its subdirectories, each of which shows one bug on the real programs. The script
// AREA/ID_name.py belongs to the bug ID. It exits with 1 if the bug shows, 0 if not, and 2 if the run is inconclusive.
// The scripts share the Python package in harness.
// The tests need the build tag "reproductions", root, and the tools that CONTRIBUTING.md names.
package reproductions
