package tx

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
)

// A Force asks the anchor to have the chain make a withdrawal. It is a lasting order with one transfer to the exit of To,
// so it and any transaction of that order pay once between them.
type Force struct {
	Account   chain.Key      `json:"account"`
	To        chain.Key      `json:"to"`
	Amount    uint64         `json:"amount,string"`
	Reference uint64         `json:"reference,string,omitempty"`
	Order     chain.OrderKey `json:"order"`
	MaxFee    uint64         `json:"max_fee,string"`
	// Expiry is the last Unix second in which the anchor takes it.
	Expiry uint64 `json:"expiry"`
	// Records prove the account's settings and the order's record after Batch.
	Batch   chain.BatchHeader `json:"batch"`
	Records Proof             `json:"records"`
	// Warrant is the controller's, of Hash.
	Warrant Warrant `json:"warrant"`
}

// Hash covers the proof's count of movements. The anchor takes one Force of an account from that count on, so a copy does nothing.
func (f *Force) Hash(chainID chain.Hash) chain.Hash {
	return chain.Digest("kestrel/force/v1", []chain.Hash{chainID, chain.Hash(f.Account), chain.Hash(f.To)},
		f.Amount, f.Reference, uint64(f.Order.Series), f.Order.Number, f.MaxFee, f.Expiry, f.Records.Supply.Movements)
}

// Verify returns the movement, but for what the anchor's log adds, and the balance. The caller must know that the batch is anchored.
func (f *Force) Verify(v chain.Verifier, chainID chain.Hash) (m chain.Movement, balance uint64, _ error) {
	m = chain.Movement{
		Kind: chain.MovementForced, To: f.To, Amount: f.Amount, Reference: f.Reference,
		Forcing: chain.Forcing{From: f.Account, Order: f.Order, MaxFee: f.MaxFee},
	}
	if err := m.Check(); err != nil {
		return m, 0, err
	} else if f.To == (chain.Key{}) {
		return m, 0, errors.New("it names nobody to pay")
	}
	view, err := f.Records.Verify(&f.Batch, f.Account)
	if err != nil {
		return m, 0, err
	}
	if record, err := view.Order(f.Order); err != nil {
		return m, 0, err
	} else if record.State != Unknown {
		return m, 0, fmt.Errorf("its order is %s already", record.State)
	}
	settings, err := view.Settings()
	if err != nil {
		return m, 0, err
	}
	m.Forcing.NoPast = settings.Cutover(view.Account) == 0
	controller, err := view.CheckWarrant(v, f.Warrant, f.Hash(chainID))
	m.Forcing.Controller = controller.Address()
	return m, view.Account.Balance, err
}

// TermsOf returns those of a lasting order that is one transfer.
func TermsOf(t Transfer) Terms {
	leaf := tagged(stepTag, (&Step{Transfers: []Transfer{t}}).append(nil, 0))
	return (&Envelope{Root: chain.NewMerkleTree([]chain.Hash{leaf}).Root(), Steps: 1, Total: t.Amount}).Terms()
}
