// Command shardwalk is an S3-compatible, erasure-coded object store with exact, fast listings.
package main

import (
	"os"

	"shardwalk/internal/cli"
)

func main() { os.Exit(cli.Execute(os.Args[1:], os.Stdout, os.Stderr)) }
