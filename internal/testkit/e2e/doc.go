// Package e2e tests the shardwalk binary from outside, against local clusters of real node processes.
package e2e
