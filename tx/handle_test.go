package tx_test

import (
	"errors"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

var handler = txtest.Payer{Chain: chain.Hash{7}, Signer: keys.TestWallet("handles", 0)}

func someRows(count int) (rows []tx.Transfer) {
	for i := range count {
		rows = append(rows, tx.Transfer{To: chain.Key{1, byte(i), byte(i >> 8)}, Amount: 5})
	}
	return rows
}

func TestAHandleCompetesAsItsOrderDoes(t *testing.T) {
	const date = 1_800_000_000
	plain := chain.Order{Payer: handler.Signer.Public(), ID: "rent", Placed: date}
	undated := chain.Order{Payer: plain.Payer, ID: "rent"}
	for name, c := range map[string]struct {
		*tx.Signed
		kind       chain.PaymentKind
		slot, lead chain.OrderKey
		amount     uint64
	}{
		"made":    {handler.PayMade("rent", date, someRows(2)...), chain.KindOrder, plain.Key(), plain.Key(), 10},
		"dated":   {handler.PayDated("rent", date, date-5, someRows(1)...), chain.KindOrder, undated.Key(), plain.Key(), 5},
		"lasting": {handler.Pay("rent", date, someRows(1)...), chain.KindOrder, undated.Key(), chain.OrderKey{}, 5},
		"cancel":  {handler.Cancel("rent", date), chain.KindVoid, undated.Key(), chain.OrderKey{}, 0},
		"step":    {handler.Payroll("rent", date, someRows(1001))[1], chain.KindOrder, undated.Key(), chain.OrderKey{}, 0},
	} {
		p := c.Handle()
		lead, _ := tx.ReadLead(new(c.Lead()))
		if p.Kind() != c.kind || p.OrderKey() != c.slot || p.Amount != c.amount || p.CheckForm() != nil || lead.Order != c.lead || lead.Expiry != c.Expiry() {
			t.Errorf("%s has the handle %+v and the lead %+v", name, p, lead)
		}
		if p.ID(handler.Chain) != c.ID() || p.Since() != date || p.Expiry() != c.Expiry() || p.Room() != c.Room() || tx.Of(&p) != c.Signed {
			t.Errorf("%s's handle stands for another transaction", name)
		}
		if p.Attached = nil; (keys.Verifier{}).Verify(p.Claim(handler.Chain)) {
			t.Errorf("%s's handle passes for a plain payment", name)
		}
	}
}

func TestAListIsNeverCutInsideATransaction(t *testing.T) {
	small, large := handler.Pay("a", 9, someRows(1)...), handler.Pay("b", 9, someRows(1000)...)
	var list []byte
	for _, p := range []chain.Payment{{Nonce: 1}, small.Handle(), {Nonce: 2}, large.Handle(), small.Handle()} {
		list = p.Append(list)
	}
	for _, cells := range []int{1, 2, 3, 5, 100, 460, 1000} {
		var read [][]byte
		for piece := range chain.ListPieces(list, cells) {
			if first, _ := chain.FirstListed(piece); len(piece) > max(first, cells*chain.PaymentSize) {
				t.Errorf("a piece of %d cells has %d bytes", cells, len(piece))
			}
			for len(piece) > 0 {
				size, bytes := chain.FirstListed(piece)
				read, piece = append(read, bytes), piece[size:]
			}
		}
		if !slices.EqualFunc(read, [][]byte{nil, small.Bytes(), nil, large.Bytes(), small.Bytes()}, slices.Equal) {
			t.Errorf("pieces of %d cells hold other payments", cells)
		}
	}
	if size, bytes := chain.FirstListed(list[chain.PaymentSize : 2*chain.PaymentSize]); size != chain.PaymentSize || bytes != nil {
		t.Error("a transaction that is cut short is read")
	}
}

// Any peer can change what is attached, so that must never make a batch invalid.
func TestOtherAttachedBytesAreAWrongBody(t *testing.T) {
	a, b := handler.Pay("a", 9, someRows(1)...), handler.Pay("b", 9, someRows(3)...)
	batch := chain.NewBatch(handler.Chain, chain.BatchRef{}, 1, b.AppendBody(a.AppendBody(nil, tx.Effect{Count: 2}), tx.Effect{Count: 5}), chain.Hash{})
	first := chain.Attach(nil, a.Bytes())
	whole := chain.Attach(slices.Clone(first), b.Bytes())
	flipped := slices.Clone(whole)
	flipped[len(flipped)-1] ^= 1
	for name, attached := range map[string][]byte{
		"none": nil, "one": first, "swapped": chain.Attach(chain.Attach(nil, b.Bytes()), a.Bytes()), "flipped": flipped,
		"short": whole[:len(whole)-1], "padded": append(slices.Clone(whole), 0), "extra": chain.Attach(slices.Clone(whole), a.Bytes()),
		"with a longer length": slices.Concat([]byte{whole[0], whole[1] | 0x80, 0}, whole[2:]),
	} {
		if batch.Attached = attached; !errors.Is(batch.VerifyHashes(handler.Chain), chain.ErrWrongBody) {
			t.Errorf("%s: %v", name, batch.VerifyHashes(handler.Chain))
		}
	}
	batch.Attached = whole
	again := chain.BatchOf(batch.Header, batch.Content())
	all, err := tx.FromBatch(handler.Chain, again)
	if err != nil || again.VerifyHashes(handler.Chain) != nil || len(all) != 2 || all[1].ID() != b.ID() {
		t.Fatal(all, err)
	}
	if _, err := tx.FromBatch(chain.Hash{8}, again); err == nil || errors.Is(err, chain.ErrWrongBody) {
		t.Errorf("a batch with another chain's transactions: %v", err)
	}
}
