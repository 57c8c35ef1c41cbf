package httpapi

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/pool"
)

// admit is History.Admit, but payments that the pool has let go don't keep a new one from being pending.
// One that it has let go is pending still, so the client must hear if it is refused when it comes again.
func (s *server) admit(p *chain.Payment, id chain.Hash, submit func() error) (chain.Receipt, error) {
	var refusal error
	noted := func() error {
		refusal = submit()
		return refusal
	}
	receipt, err := s.History.Admit(p, id, noted)
	if errors.Is(err, history.ErrFull) {
		s.sweeps.Do(func() { s.History.ForgetPending(s.Pool.Holds) })
		receipt, err = s.History.Admit(p, id, noted)
	}
	if err == nil && receipt.Status == chain.StatusPending && errors.Is(refusal, pool.ErrFull) {
		return chain.Receipt{}, refusal
	}
	return receipt, err
}
