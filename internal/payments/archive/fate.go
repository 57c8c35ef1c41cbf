package archive

import (
	"errors"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// Replaced returns the receipt of a payment that archived history rules out, or history.ErrUnknown.
// The node then remembers the payment, so that its receipt and proof can be asked for by ID.
func (j Joined) Replaced(p *chain.Payment, id chain.Hash) (chain.Receipt, error) {
	record, err := j.fate(p, id)
	if err == nil && record.Receipt.Height == 0 {
		j.Recent.RememberDropped(id, p)
	}
	return record.Receipt, err
}

// fate settles a payment by whichever one took its nonce or its order, or else by its absence from all the blocks that it could be in.
func (j Joined) fate(p *chain.Payment, id chain.Hash) (history.Record, error) {
	if p.Attached != nil {
		return j.transactionFate(p, id)
	}
	user, err := j.Past.userOf(p)
	if err != nil {
		return history.Record{}, err
	}
	if user != nil && user.Receipt.ID == id {
		return history.Record{Receipt: user.Receipt, Payment: user.Payment}, nil
	}
	if dropped, excluded := history.DroppedBy(user, p, id); excluded {
		return dropped, nil
	}
	if !p.Kind().NamesOrder() {
		return history.Record{}, history.ErrUnknown
	}
	return j.Recent.KeptOut(p, id, func(q history.OrderQuery) (*api.AccountPayment, error) {
		deciding, covered, err := j.Deciding(q)
		if err == nil && !covered {
			err = history.ErrUnknown
		}
		return deciding, err
	})
}

// userOf returns the first payment for an order. For a nonce it returns the one that used it, or else any conversion.
func (a *Archive) userOf(p *chain.Payment) (*api.AccountPayment, error) {
	if p.Kind().NamesOrder() {
		return a.FirstFor(history.QueryFor(p))
	}
	user, err := a.ByNonce(p.From, p.Nonce)
	if errors.Is(err, history.ErrUnknown) {
		return a.FirstFor(history.OrderQuery{Payer: p.From, Key: chain.ConversionKey})
	}
	return &user, err
}

// archived returns the record of a payment that is in the archive, or that the node remembers and the archive rules out.
func (j Joined) archived(id chain.Hash) (history.Record, error) {
	found, err := j.Past.record(id)
	if p, held := j.Recent.Remembered(id); held && errors.Is(err, history.ErrUnknown) {
		return j.fate(&p, id)
	}
	return found, err
}

// ProveArchived proves an outcome from the archive alone, or returns history.ErrUnknown.
func (j Joined) ProveArchived(id chain.Hash, headers int) (*receiptproof.Proof, error) {
	p, err := j.Past.Prove(id, headers)
	if !errors.Is(err, history.ErrUnknown) {
		return p, err
	}
	dropped, err := j.archived(id)
	if err != nil {
		return nil, err
	}
	if dropped.Rival == nil {
		return j.Past.Prove(id, headers) // it has just been archived
	}
	if p, err = j.Past.Prove(dropped.Rival.ID, headers); err != nil {
		return nil, err
	}
	p.Inclusion.Rival, p.Payment = new(p.Payment), dropped.Payment
	return p, nil
}
