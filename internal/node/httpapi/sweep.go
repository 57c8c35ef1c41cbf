package httpapi

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
)

// admit is History.Admit, but payments that the pool has let go don't keep a new one from being pending.
func (s *server) admit(p *chain.Payment, id chain.Hash, submit func() error) (chain.Receipt, error) {
	receipt, err := s.History.Admit(p, id, submit)
	if errors.Is(err, history.ErrFull) {
		s.sweeps.Do(func() { s.History.ForgetPending(s.Pool.Holds) })
		return s.History.Admit(p, id, submit)
	}
	return receipt, err
}
