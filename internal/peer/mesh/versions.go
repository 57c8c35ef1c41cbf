package mesh

import (
	"crypto/tls"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
)

// linkName and a version make the name that the two ends agree on in the TLS handshake.
const linkName = "kestrel"

// agreedOn returns the latest version that both ends of a connection speak.
func (m *Mesh) agreedOn(conn *tls.Conn) release.Protocol {
	own := m.config.protocol
	if rank := slices.Index(own.Offers(linkName), conn.ConnectionState().NegotiatedProtocol); rank >= 0 {
		return own - release.Protocol(rank)
	}
	return own.Oldest()
}

// Require takes the version that is on, and applies to all that is sent after it returns.
func (m *Mesh) Require(on release.Protocol) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.required = on
}

// send gives a peer that lacks the version which is on nothing but the anchor's log, and the status that offers it.
// So it misreads nothing, and learns that it is too old even if it does not call the anchor. The caller holds the mesh's lock.
func (l *link) send(m *wire.Message, whole *parcel) {
	if l.protocol >= l.mesh.required {
		l.enqueue(whole)
	} else if m.Status != nil || m.Summary != nil || len(m.Entries) > 0 {
		l.enqueue(newParcel(wire.News{Status: m.Status, Summary: m.Summary, Entries: m.Entries}.Alone()))
	}
}

// releaseMemory outlasts the longest time between two dials.
const releaseMemory = time.Minute

// noteRelease goes by the text of the peer's alert, since crypto/tls gives it no type that others can name.
func (m *Mesh) noteRelease(dialFailure error) {
	if strings.HasSuffix(dialFailure.Error(), "tls: no application protocol") {
		m.toldOtherRelease.Store(new(time.Now()))
	}
}

// OtherRelease reports that a wanted peer has lately refused this node's protocol.
func (m *Mesh) OtherRelease() bool {
	told := m.toldOtherRelease.Load()
	return told != nil && time.Since(*told) < releaseMemory
}
