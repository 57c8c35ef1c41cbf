package txtest

import (
	"encoding/binary"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
)

// A Shape is one of the things that a limit must be tested with, since each is dear in another way.
type Shape string

// The shapes.
const (
	Plain       Shape = "a plain payment"
	OneTransfer Shape = "one transfer"
	Rows        Shape = "1,000 rows"
	Imports     Shape = "1,000 imports"
	Passkeys    Shape = "eight passkeys"
)

// Shapes lists them all.
var Shapes = []Shape{Plain, OneTransfer, Rows, Imports, Passkeys}

// Shaped returns the payer's n-th item of a shape, whose payees are all new. The passkeys' signatures are not valid.
func (p Payer) Shaped(shape Shape, n int, since uint64) chain.Payment {
	e, step := p.Envelope(fmt.Sprint(shape, n), since), tx.Step{Transfers: []tx.Transfer{{To: stranger(n, 0), Amount: 1}}}
	switch shape {
	case Plain:
		payment := chain.Payment{From: p.Signer.Public(), To: stranger(n, 0), Amount: 1, Nonce: uint64(n), Expires: since + tx.MaxLife}
		payment.Signature = p.Signer.Sign(payment.ID(p.Chain))
		return payment
	case Rows:
		for i := 1; i < tx.MaxOperations; i++ {
			step.Transfers = append(step.Transfers, tx.Transfer{To: stranger(n, i), Amount: 1})
		}
	case Imports:
		step = tx.Step{}
		for i := range tx.MaxOperations {
			old := p.Envelope(fmt.Sprint("old", n, "/", i), since)
			step.Imports = append(step.Imports, tx.Import{Key: old.Key()})
		}
		slices.SortFunc(step.Imports, func(a, b tx.Import) int { return a.Key.Compare(b.Key) })
	case Passkeys:
		return withPasskeys(e, step).Handle()
	case OneTransfer:
	}
	return p.One(e, step).Handle()
}

func stranger(n, row int) (key chain.Key) {
	binary.BigEndian.PutUint64(key[:], uint64(n*tx.MaxOperations+row+1))
	return chain.Key(chain.Digest("txtest/stranger", []chain.Hash{chain.Hash(key)}))
}

func withPasskeys(e tx.Envelope, step tx.Step) *tx.Signed {
	var holders []tx.Keyholder
	for i := 0; len(holders) < tx.MaxKeyholders; i++ {
		holder := tx.Keyholder{Scheme: tx.PasskeyEven, Key: stranger(0, i)}
		if _, err := holder.Passkey(); err == nil {
			holders = append(holders, holder)
		}
	}
	board, err := tx.NewKeyholders(len(holders), holders...)
	check(err)
	e.Payer.Keyholders = board
	d, err := tx.NewDraft(e, step)
	check(err)
	for _, holder := range holders {
		check(d.Add(tx.Signature{By: holder, Value: chain.Signature{1}, AuthenticatorData: make([]byte, 37), ClientDataJSON: make([]byte, 200)}))
	}
	t, err := d.Step(0)
	check(err)
	return t
}

// BatchOf returns a batch with the entries and the bytes of some items. Its header has only their count.
func BatchOf(items ...chain.Payment) *chain.Batch {
	b := &chain.Batch{}
	for i := range items {
		if item := &items[i]; item.Attached == nil {
			b.Body = chain.AppendEntry(b.Body, item, chain.Paid)
		} else {
			b.Body, b.Attached = tx.Of(item).AppendBody(b.Body, tx.Effect{Count: tx.MaxOperations}), chain.Attach(b.Attached, item.Attached.Bytes)
		}
	}
	b.Header.Count = uint32(b.Len())
	return b
}
