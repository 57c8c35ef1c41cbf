package mesh

import (
	"errors"
	"time"

	"harbor.example/kestrel/chain"
)

// A key that runs in two processes signs twice as soon as both have links. So a peer stays with the
// process that it has, for as long as it hears from it. It needs nobody's word for that, and a
// peer that lies about it can withhold only its own link.

const (
	// aliveTicks is the longest that a running peer stays silent. A restart that left
	// its old link open, as a power cut does, waits no longer than this.
	aliveTicks = pingTicks + 1
	// inUseMemory outlasts the time between two dials.
	inUseMemory = 3 * lastRetry
)

var (
	errSecondProcess = errors.New("another process with the peer's key is linked")
	errKeyInUse      = errors.New("the peer is linked to another process with this node's key")
)

// runningAs returns the process that a peer's link leads to, or zero if none is heard. The caller holds m.mu.
func (m *Mesh) runningAs(peer chain.Key) bootID {
	if l := m.links[peer]; l != nil && l.ticksUnheard.Load() <= aliveTicks {
		return l.boot
	}
	return bootID{}
}

func (b bootID) excludes(other bootID) bool { return b != bootID{} && b != other }

// KeyInUse reports that a peer keeps refusing this node, since it hears another process with the same key.
func (m *Mesh) KeyInUse() bool {
	told := m.toldInUse.Load()
	return told != nil && time.Since(*told) < inUseMemory
}
