// Package node assembles one node. Core wires the protocol packages without sockets, so that a simulation
// can drive it; Run adds the listeners, authentication and metrics, and finishes active requests before it stops.
package node
