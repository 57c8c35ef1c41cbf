package archive

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

// Replaced returns the receipt of a payment whose nonce an archived one used, or history.ErrUnknown.
// The node then remembers the payment, so that its receipt and proof can be asked for by ID.
func (j Joined) Replaced(p *chain.Payment, id chain.Hash) (chain.Receipt, error) {
	record, err := j.Past.fate(p, id)
	if err == nil && record.Rival != nil {
		j.Recent.RememberDropped(id, p)
	}
	return record.Receipt, err
}

// fate settles a payment by whichever one used its nonce.
func (a *Archive) fate(p *chain.Payment, id chain.Hash) (history.Record, error) {
	user, err := a.ByNonce(p.From, p.Nonce)
	if err != nil || user.Receipt.ID == id {
		return history.Record{Receipt: user.Receipt, Payment: user.Payment}, err
	}
	dropped := chain.Receipt{ID: id, Status: chain.StatusDropped, Reason: chain.ReasonReplaced}
	if p.ExpiredAt(user.Receipt.Time) {
		dropped.Reason = chain.ReasonExpired
	}
	return history.Record{Receipt: dropped, Payment: *p, Rival: &user.Receipt}, nil
}

// archived returns the record of a payment that is in the archive, or that the node remembers and the archive rules out.
func (j Joined) archived(id chain.Hash) (history.Record, error) {
	found, err := j.Past.Payment(id)
	if p, held := j.Recent.Remembered(id); held && errors.Is(err, history.ErrUnknown) {
		return j.Past.fate(&p, id)
	}
	return history.Record{Receipt: found.Receipt, Payment: found.Payment}, err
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
