// Package benchmarks tests the bench, splits, ls and du commands of the built
// binary against real clusters. It checks their answers, never their speed.
package benchmarks
