package mesh

import (
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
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

// Boot names this process to its peers.
func (m *Mesh) Boot() uint64 { return uint64(m.boot) }

// HeardThroughOthers takes word of a process that has no link. Only a peer with no address needs that,
// since any other has links, and a relay could use it to delay a restart.
func (m *Mesh) HeardThroughOthers(peer chain.Key, boot uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.wanted[peer]; d != nil && d.address == "" {
		d.boot, d.heard = bootID(boot), time.Now()
	}
}

// runningAs returns the process that is heard with a peer's key, or zero. The caller holds m.mu.
func (m *Mesh) runningAs(peer chain.Key) bootID {
	if l := m.links[peer]; l != nil && l.ticksUnheard.Load() <= aliveTicks {
		return l.boot
	}
	if d := m.wanted[peer]; d != nil && time.Since(d.heard) <= aliveTicks*tick {
		return d.boot
	}
	return 0
}

func (b bootID) excludes(other bootID) bool { return b != 0 && b != other }

// KeyInUse reports that a peer keeps refusing this node, since it hears another process with the same key.
func (m *Mesh) KeyInUse() bool {
	told := m.toldInUse.Load()
	return told != nil && time.Since(*told) < inUseMemory
}

// displaces reports that the peer gives up any other process with this node's key for this link. The handshake needed
// the signer's lease, so that process has lost it.
func (l *link) displaces() bool { return l.own.succeeds && l.protocol >= release.Standbys }
