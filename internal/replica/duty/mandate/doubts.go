package mandate

import (
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
)

// doubts are about batches that a longer log could make valid.
type doubts struct {
	// doubted are invalid only because the log lacks their change or their movements, or an ancestor's.
	doubted []chain.Hash
	// retries counts the calls of retryDoubted that are on their way.
	retries int
}

// NoteInvalid takes each batch that is found invalid.
func (m *Mandates) NoteInvalid(ref chain.BatchRef, cause error) {
	if errors.Is(cause, store.ErrNotEnacted) {
		m.doubts.doubted = append(m.doubts.doubted, ref.ID)
	}
}

// Doubts reports that an invalid batch may be valid by a longer log.
func (m *Mandates) Doubts(batch chain.Hash) bool { return slices.Contains(m.doubts.doubted, batch) }

// Retrying reports that the doubted batches are about to get another check.
func (m *Mandates) Retrying() bool { return m.doubts.retries > 0 }

// AwaitsConfirmation reports that the log has movements which a later entry will confirm. A restore may have lost one that had.
func (m *Mandates) AwaitsConfirmation() bool {
	logged := m.Anchor.Escrow()
	return logged.Confirmed < logged.Supply().Movements || m.Retrying()
}

// retryDoubted lets a node go on that had only been behind in the log.
func (m *Mandates) retryDoubted() {
	m.doubts.retries--
	if len(m.doubts.doubted) == 0 {
		return
	}
	for _, id := range m.doubts.doubted {
		m.Chain.Pardon(id)
	}
	m.doubts.doubted = nil
	m.Pardoned()
}
