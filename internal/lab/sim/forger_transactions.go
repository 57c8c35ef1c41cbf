package sim

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// smuggle returns what a hostile peer passes on for a transaction, past the door that would refuse it: the
// transaction itself, a copy with a false signature, or a cancel of its order that the forger's own key has signed.
func (f forger) smuggle(handle chain.Payment) *chain.Payment {
	t := tx.Of(&handle)
	switch f.w.dice.IntN(3) {
	case 0:
		t = f.misSigned(t)
	case 1:
		f.w.counts["a stranger's cancel"]++
		e := *t.Envelope()
		e.Payer.Keyholders, e.Sponsor = tx.OneKey(f.p.key.Public()), nil
		t = txtest.Sign(e, []tx.Step{{Cancel: true}}, f.p.key)[0]
	}
	return new(t.Handle())
}

func (f forger) misSigned(t *tx.Signed) *tx.Signed {
	bytes := slices.Clone(t.Bytes())
	bytes[len(bytes)-40] ^= 1
	forged, err := tx.Parse(bytes)
	f.w.must(err)
	return forged
}

// madeOf returns the payments and handles that give a batch's entries, as far as its bytes decode.
func madeOf(batch *chain.Batch) (payments []chain.Payment) {
	rest := batch.Attached
	for i := 0; i < batch.Len(); i++ {
		entry := batch.Payment(i)
		if entry.IsLead() {
			var bytes []byte
			bytes, rest = chain.CutAttached(rest)
			if t, err := tx.Parse(bytes); err == nil {
				entry, i = t.Handle(), i+t.Entries()-1
			}
		}
		payments = append(payments, entry)
	}
	return payments
}

// invalidTransaction gets one thing wrong in a batch of one transaction. Its hashes all agree, and so does its ledger root.
func (f forger) invalidTransaction(p *wire.Proposal) *chain.Batch {
	tip := f.parent(p).Tip
	if !f.stock(tip.ID) {
		return nil
	}
	k := &treasurers{world: f.w}
	b := k.newBill(grantor)
	b.envelope.ID, b.envelope.Since = f.w.dice.hash(), f.w.now.Seconds()
	b.envelope.Expiry = b.envelope.Since + tx.MaxLife
	pay := f.w.signBill(b, b.envelope, []tx.Step{k.drawStep(2)})[0]
	good, t := f.batchOn(tip, []chain.Payment{pay.Payment}), tx.Of(&pay.Payment)
	if good.Len() == 0 {
		return good
	}
	posting, _ := tx.ReadPosting(new(good.Payment(1)))
	last, _ := tx.ReadTransfer(new(good.Payment(good.Len() - 1)))
	effect, copies, cut := tx.Effect{Payer: posting, Count: last.Count}, 1, 0
	switch f.w.dice.IntN(7) {
	case 0:
		effect.Payer.Fee++
	case 1:
		effect.Count++
	case 2:
		cut = chain.EntrySize
	case 3:
		copies = 2
	case 4:
		t = f.misSigned(t)
	case 5:
		e := *t.Envelope()
		e.Chain = f.w.dice.hash()
		t = txtest.Sign(e, []tx.Step{*t.Operations()}, b.signers...)[0]
	default:
		e := *t.Envelope()
		e.Payer.Keyholders = tx.OneKey(f.p.key.Public())
		t = txtest.Sign(e, []tx.Step{*t.Operations()}, f.p.key)[0]
	}
	f.w.counts["an invalid transaction proposed"]++
	body := slices.Repeat(t.AppendBody(nil, effect), copies)
	bad := chain.NewBatch(f.w.chainID, tip, good.Header.Time, body[:len(body)-cut], good.Header.LedgerRoot)
	bad.Attached = slices.Repeat(chain.Attach(nil, t.Bytes()), copies)
	return bad
}
