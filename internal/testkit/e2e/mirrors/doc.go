// Package mirrors tests "shardwalk sync" as a process, against real clusters, file systems and other stores.
package mirrors
