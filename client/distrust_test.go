package client

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
)

// These stories have an author who does not use an honest wallet.

func (w *world) subscribes() {
	music := limit(merchant, 100)
	music.Payee = payee
	w.grants("music", music)
}

// asCustomer signs as the controller, among the merchant's IDs.
func (w *world) asCustomer() *Wallet {
	return w.client().WalletAt(Access{Account: payer.Public(), Payee: payee}, Held(payer))
}

func TestNothingThatAPayerWritesPassesForAMerchantsPayment(t *testing.T) {
	tell(t, "not an import", func(w *world) {
		w.subscribes()
		bill := must.Get(w.shop("music").place(w.soon(), invoice(7)))
		w.done(w.device().Do(w.soon(), "trick", tx.Step{Imports: []tx.Import{{Key: bill.envelope.Key(), Terms: bill.terms}}}))
		w.fails(w.shop("music"), invoice(7), ErrKeyReused)
		w.refuses(ErrKeyReused)(w.shop("music").Show(w.soon(), invoice(7)))
		w.refuses(ErrKeyReused)(w.shop("music").Show(w.soon(), Order{Key: invoice(7).Key}))
		w.hasPaid()
	})
	everyKind(t, "nor a payment to a stranger", func(w *world, order Order) {
		w.subscribes()
		w.pays(w.asCustomer(), Order{Key: order.Key, Placed: order.Placed, To: sponsor.Public(), Amount: 1})
		for want, asked := range map[error]Order{ErrKeyReused: order, ErrNeedsTerms: {Key: order.Key, Placed: order.Placed}} {
			w.refuses(want)(w.shop("music").Show(w.soon(), asked))
			w.refuses(want)(w.shop("music").CancelOrder(w.soon(), asked))
		}
	})
	tell(t, "and with its terms a merchant finds a capture, and cancels a pull", func(w *world) {
		w.subscribes()
		w.cancels(w.shop("music"), invoice(500), Cancelled)
		w.grants("ride", w.hold(50))
		w.done(w.shop("ride").Capture(w.soon(), invoice(30), Final))
		w.done(w.shop("ride").Show(w.soon(), invoice(30)))
		w.cancels(w.shop("ride"), invoice(30), Paid)
		w.refuses(ErrKeyReused)(w.shop("ride").Show(w.soon(), invoice(30).of(31)))
	})
}

// reread returns the proposal that an approver gets from a proposer who has changed some bytes.
func reread(p *Proposal, envelope []byte, steps [][]byte) (*Proposal, error) {
	file := proposalFile{Version: proposalVersion, ID: p.id, hints: p.hints, Envelope: envelope}
	for _, step := range steps {
		file.Steps = append(file.Steps, api.Bytes(step))
	}
	return ReadProposal(must.Get(json.Marshal(file)))
}

func redrawn(p *Proposal, change func(*tx.Envelope, *tx.Step)) (*Proposal, error) {
	envelope, encoded := p.draft.Bytes()
	draft, steps, _ := tx.ParseDraft(envelope, encoded) // a copy that shares nothing
	e := *draft.Envelope()
	change(&e, &steps[0])
	if draft, err := tx.NewDraft(e, steps...); err == nil {
		envelope, encoded = draft.Bytes()
	}
	return reread(p, envelope, encoded)
}

func TestEachSignedFieldOfAProposalIsInItsWordsOrRefused(t *testing.T) {
	tell(t, "whatever it does", func(w *world) {
		w.subscribes()
		w.done(w.client().Wallet(sponsor).Amend(w.soon(), Change{Name: "fees", Grant: new(limit(hot, 30))}))
		w.handsOver()
		sponsored := w.as()
		sponsored.Sponsor = &Access{Account: sponsor.Public(), Grant: "fees"}
		pulling := w.client().WalletAt(Access{Account: payer.Public(), Grant: "music", Payee: payee})
		proposals := []*Proposal{
			w.proposed(w.as().Pay(w.soon(), invoice(1), Final)),
			w.proposed(sponsored.Pay(w.soon(), w.dated(2), Final)),
			w.proposed(w.as().Pay(w.soon(), w.made(3), Final)),
			w.proposed(w.as().CancelOrder(w.soon(), invoice(1))),
			w.proposed(pulling.Capture(w.soon(), invoice(4), Final)),
			w.proposed(w.as().Amend(w.soon(), Change{Name: "hot", Grant: new(w.hold(5)), End: []string{"music"}, Controller: anyOf(1, ann, bob)})),
			w.proposed(w.as().Do(w.soon(), "book", tx.Step{Imports: []tx.Import{{Key: chain.OrderKey{Number: 1}}}})),
		}
		changes := map[string]func(*tx.Envelope, *tx.Step){
			"no space":               func(e *tx.Envelope, _ *tx.Step) { e.Space = chain.Key{} },
			"the controller's space": func(e *tx.Envelope, _ *tx.Step) { e.Space = tx.ControllersSpace },
			"a payee's space":        func(e *tx.Envelope, _ *tx.Step) { e.Space = sponsor.Public() },
			"no sponsor":             func(e *tx.Envelope, _ *tx.Step) { e.Sponsor = nil },
			"no grant":               func(e *tx.Envelope, _ *tx.Step) { e.Payer.Grant = chain.OrderKey{} },
		}
		for _, p := range proposals {
			check := func(what any, other *Proposal, err error) {
				if err == nil && other.Hash() != p.Hash() && other.Words() == p.Words() {
					w.Errorf("a change of %v leaves the words\n%s", what, p.Words())
				}
			}
			for name, change := range changes {
				other, err := redrawn(p, change)
				if check(name, other, err); err == nil && strings.HasSuffix(name, "space") && other.Hash() != p.Hash() && !p.steps[0].Cancel && !p.Envelope().Payer.HasGrant() {
					w.Errorf("%q is read with %s", p.id, name)
				}
			}
			envelope, steps := p.draft.Bytes()
			for at := range 2 * (len(envelope) + len(steps[0])) {
				changed := slices.Concat(envelope, steps[0])
				changed[at/2] ^= []byte{0x01, 0x40}[at%2]
				step := changed[len(envelope):]
				if at/2 >= len(envelope) { // the envelope has the steps' root from its byte 70
					root := chain.NewMerkleTree([]chain.Hash{tx.HashID("kestrel/step/v1" + string(step))}).Root()
					copy(changed[70:], root[:])
				}
				other, err := reread(p, changed[:len(envelope)], [][]byte{step})
				check(at/2, other, err)
			}
		}
	})
}

func TestAProposerCanNotHaveADatedOrderApprovedAgain(t *testing.T) {
	for name, orderOf := range map[string]func(*world, uint64) Order{"made": (*world).made, "dated": (*world).dated} {
		tell(t, name, func(w *world) {
			w.handsOver()
			order, late := orderOf(w, 7), orderOf(w, 8)
			w.passes(time.Minute)
			p := w.proposed(w.as().Pay(w.soon(), order, Final))
			w.done(w.sends(p, ann, bob))
			w.passes(25 * time.Hour)
			again := must.Get(redrawn(p, func(e *tx.Envelope, _ *tx.Step) { e.Since, e.Expiry = w.account().Second, w.now().Seconds()+60 }))
			if !errors.Is(w.client().CheckProposal(w.soon(), again), ErrMayRepeat) || !errors.Is(again.Approve(w.soon(), ann), ErrMayRepeat) {
				w.Error("it is approved again")
			}
			// An approver with a network can still sign for an old order that is unpaid.
			p = w.proposed(w.as().Pay(w.soon(), late, Final))
			must.Pass(w, w.client().CheckProposal(w.soon(), p))
			w.done(w.sends(p, ann, bob))
			w.hasPaid(7, 8)
		})
	}
}

func TestAWithdrawalIsFoundByItsOwnOrder(t *testing.T) {
	everyKind(t, "and by no other", func(w *world, order Order) {
		exit := order
		exit.To = chain.ExitOf(payee) // as Withdraw has it
		w.pays(w.device(), exit)
		w.shows(order, Paid)
		w.refuses(ErrKeyReused)(w.device().Show(w.soon(), order.of(8)))
		w.fails(w.device(), order, ErrKeyReused)
		w.subscribes()
		w.pays(w.asCustomer(), exit)
		w.refuses(ErrKeyReused)(w.shop("music").Show(w.soon(), order))
	})
}

func TestAWithdrawalGoesToNoKeyThatAStaleProofShows(t *testing.T) {
	tell(t, "from before a handover", func(w *world) {
		w.set(func(f *faults) { f.lags = true }, "a")
		w.handsOver()
		wallet := w.client("a", "b", "c").WalletAt(Access{Account: payer.Public()}, Held(payer), ann, bob)
		order := Order{Key: "out", To: chain.ExitOf(payer.Public()), Amount: 3, toOwnKey: true} // as Withdraw has it, which asks a real anchor too
		w.refuses(ErrNeedsTo)(wallet.Pay(w.soon(), order, Final))
		w.refuses(ErrNeedsTo)(w.client().Force(w.soon(), Forced{ID: "out", Account: payer.Public(), Amount: 3}, payer))
	})
}

func TestWhileTheAnchorIsSilentOneStaleNodeDeniesNothing(t *testing.T) {
	tell(t, "no order, and no grant", func(w *world) {
		w.set(func(f *faults) { f.lags = true }, "a")
		w.pays(w.device("b"), invoice(7))
		music := limit(merchant, 100)
		w.done(w.device("b").Amend(w.soon(), Change{Name: "music", Grant: &music}))
		w.with(func() { w.anchorDown = true })
		w.done(w.device("a", "b", "c").Show(w.soon(), invoice(7)))
		w.done(w.device("a", "b", "c").EndGrant(w.soon(), "music"))
		if o, err := w.device("a", "b", "c").Show(w.soon(), invoice(8)); err != nil || o.State != Unpaid {
			w.Errorf("an unknown order is %s: %v", o.State, err)
		}
	})
}
