// Package replica owns everything that a node decides. It has no clock, socket or goroutine,
// so the simulator runs the same code as a real node. One goroutine hands a Replica its inputs,
// and then calls Step.
//
// This package only builds the rest, steps it in order, and routes what comes in. Each folder in duty/ is one thing that a
// node does, such as proposing, voting or switching forks. The other folders are the machines that the duties drive.
// docs/architecture.md follows a payment and a reset through both.
package replica
