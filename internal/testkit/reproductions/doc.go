// Package reproductions runs the scripts in testdata, each of which shows one bug on the real programs. The script
// GROUP/N_name.py belongs to the bug GROUP-N. It exits with 1 if the bug shows, 0 if not, and 2 if the run is inconclusive.
// The tests need the build tag "reproductions", root, and the tools that CONTRIBUTING.md names.
package reproductions
