package ledger

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// grant has ann give bob a grant, and returns his authority under it.
func (d *desk) grant(id string, g tx.Grant) tx.Authority {
	g.Keyholders = tx.OneKey(d.bob.Signer.Public())
	made := d.ann.One(d.ann.Envelope(id, d.second), tx.Step{Grant: &g})
	d.want("", made)
	return tx.Authority{Account: made.Payer(), Keyholders: g.Keyholders, Grant: made.Key()}
}

func (d *desk) under(who tx.Authority, space chain.Key, id string, step tx.Step) *tx.Signed {
	e := d.bob.Envelope(id, d.second)
	e.Payer, e.Space = who, space
	return d.bob.One(e, step)
}

func TestAMerchantCapturesLessAndReleasesTheRest(t *testing.T) {
	d := newDesk(t)
	shop := d.bob.Signer.Public()
	hold := d.grant("ride", tx.Grant{End: d.second + 2*tx.MaxLife, Payee: shop, Amount: 500})
	capture := func(to txtest.Payer, amount uint64) *tx.Signed {
		return d.under(hold, shop, "fare", tx.Step{Transfers: []tx.Transfer{d.to(to, amount)}, Ends: []tx.End{{Grant: hold.Grant}}})
	}
	sponsored := d.carol.Envelope("a", d.second)
	sponsored.Sponsor = &hold
	d.want(tx.RefusedScope, txtest.Sign(sponsored, []tx.Step{{Cancel: true}}, d.carol.Signer, d.bob.Signer)[0])
	d.want(tx.RefusedHold, d.ann.One(d.ann.Envelope("back", d.second), tx.Step{Ends: []tx.End{{Grant: hold.Grant}}}))
	d.want(tx.RefusedScope, capture(d.carol, 1))
	d.want(tx.RefusedLimit, capture(d.bob, 500-12+1))
	d.want("", capture(d.bob, 300))
	view := d.view(d.ann, tx.Query{Kind: tx.KindGrant}, tx.Query{Kind: tx.KindHold})
	if posting, _ := tx.ReadPosting(new(d.last.Payment(1))); posting.Freed != 500 || posting.Fee != 12 {
		t.Errorf("the posting is %+v", posting)
	}
	if view.Account.Balance != deskBalance-21-12-300 || must.Get(view.Reserved()) != 0 {
		t.Errorf("the payer has %d", view.Account.Balance)
	}
}

// A thief sees the ID of a revocation on its way, and shares the account's own space.
func TestAThiefCannotCancelARevocationInAnotherSpace(t *testing.T) {
	d := newDesk(t)
	hot := d.grant("hot", tx.Grant{End: tx.Never, Amount: 500, Period: tx.MinPeriod})
	revoke, end := d.ann.Envelope("revoke", d.second), tx.Step{Ends: []tx.End{{Grant: hot.Grant}}}
	d.want("", d.under(hot, chain.Key{}, "revoke", tx.Step{Cancel: true}))
	d.want(tx.RefusedTaken, d.ann.One(revoke, end))
	revoke.Space = tx.ControllersSpace
	d.want(tx.RefusedScope, d.under(hot, revoke.Space, "revoke", tx.Step{Cancel: true}))
	d.want("", d.ann.One(revoke, end))
	d.want(tx.RefusedNoGrant, d.under(hot, chain.Key{}, "more", tx.Step{Transfers: []tx.Transfer{d.to(d.bob, 1)}}))
}

func TestWhichKeyholdersSignChangesNoResult(t *testing.T) {
	d := newDesk(t)
	var holders []tx.Keyholder
	for _, p := range []txtest.Payer{d.ann, d.bob, d.carol} {
		holders = append(holders, tx.OneKey(p.Signer.Public()).Keys...)
	}
	board := must.Get(tx.NewKeyholders(2, holders...))
	d.want("", d.ann.One(d.ann.Envelope("board", d.second), tx.Step{Control: &tx.Control{Keyholders: board}}))
	d.want(tx.RefusedSigners, d.ann.Pay("alone", d.second, d.to(d.bob, 1)))
	e, steps := d.ann.Envelope("a", d.second), []tx.Step{{Transfers: []tx.Transfer{d.to(d.bob, 1)}}}
	e.Payer.Keyholders = board
	one, other := txtest.Sign(e, steps, d.ann.Signer, d.bob.Signer)[0], txtest.Sign(e, steps, d.bob.Signer, d.carol.Signer)[0]
	a, _ := build(d.State, now, nil, one.Handle())
	b, _ := build(d.State, now, nil, other.Handle())
	if a.Len() != 3 || a.Header.LedgerRoot != b.Header.LedgerRoot || a.Header.ReceiptsRoot != b.Header.ReceiptsRoot {
		t.Error("other signatures have another result")
	}
	d.want("", one)
	d.want(tx.RefusedTaken, other)
}
