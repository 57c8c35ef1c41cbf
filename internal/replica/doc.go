// Package replica owns everything that a node decides. It has no clock, socket or goroutine,
// so the simulator runs the same code as a real node. One goroutine hands a Replica its inputs,
// and then calls Step.
//
// Each folder below is a machine that owns its state. This package proposes, votes, and wires the
// machines together, mostly in a file of the machine's name. Only it holds the Env, and it gives
// each machine just the part that it needs.
//
// A reset starts in anchorlog.go, when the anchor's log raises the fork, and reset.go makes the
// switch. The machine in reset/ then carries the orphans, and orphans.go and carry.go wire it in.
package replica
