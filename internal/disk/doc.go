// Package disk stores one position of an erasure set in a directory, and serves a node's disks over diskapi.
//
// A change is acknowledged only after it is synced. After any I/O error or corruption a disk acknowledges
// nothing more and goes offline alone; its Host reopens it, as a new boot that does not vote until it has
// caught up. Every answer pairs data with the protocol state that was valid for that data.
//
// One goroutine for each disk, the committer, makes all changes (committer.go, batch.go). Readers never
// wait for it (view.go).
//
// The subpackages have what needs no *Disk: the formats (identity, keyspace), the files (journal, indexfs, payloadlog,
// shardfiles, space), their faults (drive, badsector, salvage, restore), and memory (reservation, rangedigest, keyfilter).
package disk
