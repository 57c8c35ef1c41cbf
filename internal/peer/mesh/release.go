package mesh

import (
	"strings"
	"time"
)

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
