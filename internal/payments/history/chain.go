package history

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// Block returns the announced block at a height.
func (h *History) Block(height chain.Height) (api.Block, error) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	switch {
	case height == 0 || height > h.line.height():
		return api.Block{}, ErrUnknown
	case height <= h.line.base:
		return api.Block{}, ErrGone
	case h.line.doubts(height):
		return api.Block{}, errDoubted
	}
	return h.line.describe(height), nil
}

// Account returns an account at the announced head and at the announced final
// block. It returns ErrBusy rather than a state that is at neither.
func (h *History) Account(address chain.Key) (api.Account, error) {
	var account api.Account
	var headAt, finalAt chain.BatchRef
	account.Committed.Account, account.Committed.Exists, headAt = h.store.Head(address)
	account.Final.Account, account.Final.Exists, finalAt = h.store.Final(address)
	h.mu.RLock()
	defer h.mu.RUnlock()
	if tip := h.line.head().tip; headAt != tip {
		// Just after a reset the head state is still at the orphaned tip, kept for the carry.
		if finalAt != tip {
			return api.Account{}, ErrBusy
		}
		account.Committed = account.Final
	}
	if finalAt != h.line.block(h.line.final).tip {
		return api.Account{}, ErrBusy
	}
	if h.line.doubts(h.line.height()) && account.Committed != account.Final {
		return api.Account{}, errDoubted
	}
	account.Committed.Height, account.Final.Height = h.line.height(), h.line.final
	return account, nil
}
