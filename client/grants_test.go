package client

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

var (
	ann, bob, carol, hot = Held(keys.Generate()), Held(keys.Generate()), Held(keys.Generate()), Held(keys.Generate())
	merchant             = Held(keys.TestWallet(keys.DevnetFamily, 1))
	sponsor              = keys.TestWallet(keys.DevnetFamily, 2)
)

func anyOf(need int, among ...Key) *tx.Keyholders {
	var holders []tx.Keyholder
	for _, key := range among {
		holders = append(holders, key.Keyholder())
	}
	return new(must.Get(tx.NewKeyholders(need, holders...)))
}

func (w *world) as(among ...Key) *Wallet { return w.under("", among...) }

func (w *world) under(grant string, among ...Key) *Wallet {
	return w.client().WalletAt(Access{Account: payer.Public(), Grant: grant}, among...)
}

func (w *world) shop(grant string) *Wallet {
	return w.client().WalletAt(Access{Account: payer.Public(), Grant: grant, Payee: payee}, merchant)
}

func (w *world) done(o Outcome, err error) Outcome {
	w.Helper()
	if err != nil || o.State != Paid {
		w.Fatalf("%q is %s: %v", o.Key, o.State, err)
	}
	return o
}

// refuses wants an error that says some words.
func (w *world) refuses(want error, words ...string) func(Outcome, error) {
	return func(o Outcome, err error) {
		w.Helper()
		if o.State == Paid && !errors.Is(err, ErrNoGrant) || err == nil || want != nil && !errors.Is(err, want) ||
			slices.ContainsFunc(words, func(s string) bool { return !strings.Contains(err.Error(), s) }) {
			w.Errorf("%q is %s: %v; want %v with %q", o.Key, o.State, err, want, words)
		}
	}
}

func (w *world) grants(name string, g tx.Grant) {
	w.Helper()
	w.done(w.device().Amend(w.soon(), Change{Name: name, Grant: &g}))
}

func limit(to Key, amount uint64) tx.Grant {
	return tx.Grant{Keyholders: *anyOf(1, to), End: tx.Never, Amount: amount, Period: tx.Never}
}

func (w *world) hold(amount uint64) tx.Grant {
	return tx.Grant{Keyholders: *anyOf(1, merchant), End: w.now().Seconds() + 600, Payee: payee, Amount: amount}
}

func (w *world) handsOver() {
	w.done(w.as(Held(payer), ann, bob).Amend(w.soon(), Change{Controller: anyOf(2, ann, bob, carol)}))
}

// proposed returns the copy that another machine would read.
func (w *world) proposed(_ Outcome, err error) *Proposal {
	w.Helper()
	unsigned, ok := errors.AsType[*Unsigned](err)
	if !ok {
		w.Fatalf("got %v, want a proposal", err)
	}
	return must.Get(ReadProposal(must.Get(json.Marshal(unsigned.Proposal))))
}

func (w *world) sends(p *Proposal, approvers ...Key) (Outcome, error) {
	for _, key := range approvers {
		must.Pass(w, p.Approve(w.Context(), key))
	}
	return w.client().SendProposal(w.soon(), p, Final)
}

// A phone is a passkey.
type phone struct{ *ecdsa.PrivateKey }

func newPhone() phone { return phone{must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))} }

func (p phone) Keyholder() tx.Keyholder { return must.Get(tx.Passkey(&p.PublicKey)) }

func (p phone) Sign(_ context.Context, proposal *Proposal) (tx.Signature, error) {
	challenge := proposal.Hash()
	s := tx.Signature{By: p.Keyholder(), AuthenticatorData: append(make([]byte, 32), 0x05, 0, 0, 0, 1)}
	s.ClientDataJSON = fmt.Appendf(nil, `{"type":"webauthn.get","challenge":"%s","origin":"https://wallet.example"}`, base64.RawURLEncoding.EncodeToString(challenge[:]))
	client := sha256.Sum256(s.ClientDataJSON)
	signed := sha256.Sum256(slices.Concat(s.AuthenticatorData, client[:]))
	r, sPart, err := ecdsa.Sign(rand.Reader, p.PrivateKey, signed[:])
	r.FillBytes(s.Value[:32])
	sPart.FillBytes(s.Value[32:])
	return s, err
}

// An impostor signs with another key than it names.
type impostor struct{ Key }

func (i impostor) Sign(ctx context.Context, p *Proposal) (tx.Signature, error) {
	s, err := hot.Sign(ctx, p)
	s.By = i.Keyholder()
	return s, err
}

func TestATreasury(t *testing.T) {
	everyKind(t, "needs two of three", func(w *world, order Order) {
		w.handsOver()
		w.refuses(nil, "lacks 2 signatures", FormatKeyholder(carol.Keyholder()))(w.device().Pay(w.soon(), order, Final))
		p := w.proposed(w.as(ann).Pay(w.soon(), order, Final))
		w.refuses(nil, "lacks a signature for the account's controller")(w.sends(p))
		if words := p.Words(); !strings.Contains(words, "Pay 7 to "+keys.FormatAddress(payee)) || p.Approve(w.Context(), hot) == nil {
			w.Errorf("a stranger may sign, or the words are %s", words)
		}
		w.done(w.sends(p, carol))
		if !w.done(w.sends(p)).Earlier || !w.pays(w.as(), order).Earlier {
			w.Error("a repeat has signed")
		}
		w.hasPaid(7)
	})
	tell(t, "goes to no keys that can't sign", func(w *world) {
		w.refuses(nil, "a signature for the new controller")(w.as(Held(payer), ann).Amend(w.soon(), Change{Controller: anyOf(2, ann, bob)}))
		w.hasSent(0)
	})
	tell(t, "passes over a remote key that fails or lies", func(w *world) {
		w.handsOver()
		w.refuses(errLost)(w.as(&distantKey{ann, errLost}, bob).Pay(w.soon(), invoice(1), Final))
		w.refuses(tx.ErrForged)(w.as(impostor{ann}, bob).Pay(w.soon(), invoice(2), Final))
		w.pays(w.as(&distantKey{ann, errLost}, &distantKey{bob, nil}, carol), invoice(3))
		w.hasPaid(3)
	})
	tell(t, "replaces a key, and what that has signed", func(w *world) {
		w.handsOver()
		p := w.proposed(w.as(carol).Pay(w.soon(), invoice(1), Final))
		w.done(w.as(ann, bob).Amend(w.soon(), Change{Controller: anyOf(2, ann, bob, hot)}))
		w.refuses(tx.RefusedSigners, "propose it again")(w.sends(p, ann))
		w.pays(w.as(hot, ann), invoice(2))
		if now := must.Get(w.client().Controller(w.soon(), payer.Public())); !now.Equal(*anyOf(2, ann, bob, hot)) {
			w.Errorf("the controller is %v", now)
		}
		w.refuses(nil, "needs a To")(w.as(ann, bob).Withdraw(w.soon(), Order{Key: newID(w.clock()), Amount: 3}))
		w.hasPaid(2)
	})
	tell(t, "believes no stale controller", func(w *world) {
		w.set(func(f *faults) { f.lags = true }, "a")
		w.handsOver()
		w.pays(w.client("a", "b", "c").WalletAt(Access{Account: payer.Public()}, ann, bob), invoice(1))
	})
	tell(t, "approves for later, and not for ever", func(w *world) {
		later := w.as()
		later.At = w.clock().Add(time.Hour)
		first, second := w.proposed(later.Pay(w.soon(), invoice(1), Final)), w.proposed(later.Pay(w.soon(), invoice(2), Final))
		w.refuses(nil, "no date")(later.Pay(w.soon(), w.dated(3), Final))
		w.refuses(ErrFuture)(w.sends(first, Held(payer)))
		w.passes(time.Hour)
		w.done(w.sends(first))
		w.passes(time.Hour)
		w.refuses(ErrExpired)(w.sends(second, Held(payer)))
		w.done(w.sends(first))
		w.hasPaid(1)
	})
	tell(t, "cancels a grant that is signed and not sent", func(w *world) {
		p := w.proposed(w.as().Amend(w.soon(), Change{Name: "hot", Grant: new(limit(hot, 5))}))
		if o, err := w.sends(w.proposed(w.as().CancelProposal(w.soon(), p)), Held(payer)); err != nil || o.State != Cancelled {
			w.Errorf("the cancel ends as %s: %v", o.State, err)
		}
		w.refuses(ErrCancelled)(w.sends(p, Held(payer)))
	})
	tell(t, "approves a payroll", func(w *world) {
		w.handsOver()
		payroll := wages("wages", 1500, 1)
		_, err := w.as(ann).PayPayroll(w.soon(), payroll)
		w.done(w.sends(w.proposed(Outcome{}, err), bob))
		w.hasPaidRows(payroll.Rows)
	})
}

func TestAHotKey(t *testing.T) {
	tell(t, "keeps to its limit, with its fees, in each period", func(w *world) {
		daily := limit(hot, 10)
		daily.Period = 24 * 60 * 60
		w.grants("hot", daily)
		w.pays(w.under("hot", hot), invoice(6))
		w.refuses(ErrLimit, `"hot"`, "a limit of 10 every day", "3 is left")(w.under("hot", hot).Pay(w.soon(), invoice(3), Final))
		w.refuses(tx.RefusedScope)(w.under("hot", hot).Amend(w.soon(), Change{Name: "more", Grant: &daily}))
		w.refuses(nil, `a signature for the grant "hot"`)(w.under("hot", ann).Pay(w.soon(), invoice(1), Final))
		w.hasPaid(6)
		w.passes(24 * time.Hour)
		w.pays(w.under("hot", hot), invoice(3))
	})
	tell(t, "learns that it has lost a race for its limit, from a node that holds the loser", func(w *world) {
		w.grants("hot", limit(hot, 10))
		w.set(func(f *faults) { f.deaf = true }, "a")
		time.AfterFunc(time.Second, func() { w.pays(w.client("b").WalletAt(Access{Account: payer.Public(), Grant: "hot"}, hot), invoice(6)) })
		w.refuses(ErrLimit, "3 is left")(w.client("a").WalletAt(Access{Account: payer.Public(), Grant: "hot"}, hot).Pay(w.soon(), invoice(7), Final))
	})
	tell(t, "shares its IDs with its successor, and spends nothing after its end", func(w *world) {
		w.grants("hot", limit(hot, 100))
		w.pays(w.under("hot", hot), invoice(1))
		w.unheard(func(ctx context.Context) { _, _ = w.under("hot", hot).Pay(ctx, invoice(2), Final) }) // it is cut short
		w.done(w.device().Amend(w.soon(), Change{Name: "next", Grant: new(limit(ann, 100)), End: []string{"hot"}}))
		w.fails(w.under("hot", hot), invoice(3), ErrNoGrant)
		w.pays(w.under("next", ann), invoice(1))
		w.refuses(ErrNoGrant, "serves once")(w.device().Amend(w.soon(), Change{Name: "hot", Grant: new(limit(hot, 100))}))
		w.hasPaid(1)
	})
	tell(t, "is revoked by its name or its key, and not by a slip", func(w *world) {
		w.grants("hot", limit(hot, 100))
		w.refuses(ErrNoGrant, `"hto"`)(w.device().EndGrant(w.soon(), "hto"))
		for key := range must.Get(w.account().Grants()) {
			w.done(w.device().EndGrant(w.soon(), GrantName(key)))
		}
		if !w.done(w.device().EndGrant(w.soon(), "hot")).Earlier {
			w.Error("the repeat has signed")
		}
	})
}

func TestAHold(t *testing.T) {
	reserves := func(w *world, want uint64) {
		w.Helper()
		if got := must.Get(w.account().Reserved()); got != want {
			w.Errorf("%d is reserved, want %d", got, want)
		}
	}
	tell(t, "is captured once, for less", func(w *world) {
		w.grants("ride", w.hold(50))
		reserves(w, 50)
		w.refuses(tx.RefusedHold, "a hold of 50, until")(w.device().EndGrant(w.soon(), "ride"))
		w.refuses(ErrLimit, "50 is left")(w.shop("ride").Capture(w.soon(), invoice(49), Final))
		w.refuses(tx.RefusedScope, "only for pulls")(w.under("ride", merchant).Capture(w.soon(), invoice(1), Final))
		w.done(w.shop("ride").Capture(w.soon(), invoice(30), Final))
		w.done(w.shop("ride").Capture(w.soon(), invoice(30), Final))
		w.refuses(ErrNoGrant)(w.shop("ride").Capture(w.soon(), invoice(2), Final))
		reserves(w, 0)
		w.hasPaid(30)
	})
	tell(t, "is captured whole by a merchant who pays the fee", func(w *world) {
		w.grants("ride", w.hold(50))
		shop := w.shop("ride")
		shop.Sponsor = &Access{Account: payee}
		w.done(shop.Capture(w.soon(), invoice(50), Final))
	})
	tell(t, "is released", func(w *world) {
		w.grants("ride", w.hold(50))
		w.done(w.under("ride", merchant).EndGrant(w.soon(), "ride"))
		w.done(w.under("ride", merchant).EndGrant(w.soon(), "ride"))
		reserves(w, 0)
	})
	tell(t, "goes back after its end", func(w *world) {
		w.grants("ride", w.hold(50))
		w.passes(10 * time.Minute)
		w.passes(time.Second)
		w.refuses(ErrNoGrant, "lasts only until")(w.shop("ride").Capture(w.soon(), invoice(1), Final))
		w.done(w.device().EndGrant(w.soon(), "ride"))
		reserves(w, 0)
		w.hasPaid()
	})
}

func TestASubscriptionHasIDsOfItsOwn(t *testing.T) {
	everyKind(t, "and pays each once", func(w *world, order Order) {
		music := limit(merchant, 100)
		music.Payee = payee
		w.grants("music", music)
		w.cancels(w.device(), order, Cancelled)
		w.pays(w.shop("music"), order)
		w.refuses(tx.RefusedScope, "may pay only")(w.shop("music").Pay(w.soon(), Order{Key: newID(w.clock()), To: sponsor.Public(), Amount: 1}, Final))
		w.done(w.device().EndGrant(w.soon(), "music"))
		w.pays(w.shop("music"), order)
		w.done(w.shop("music").Show(w.soon(), order))
		w.fails(w.shop("music"), invoice(8), ErrNoGrant)
		w.hasPaid(7)
	})
}

func TestASponsor(t *testing.T) {
	sponsored := func(wallet *Wallet, grant string) *Wallet {
		wallet.Sponsor = &Access{Account: sponsor.Public(), Grant: grant}
		return wallet
	}
	tell(t, "pays for a passkey, and for its replacement", func(w *world) {
		lost, next, free := newPhone(), newPhone(), Held(sponsor)
		before := w.account().Account.Balance
		w.done(sponsored(w.as(Held(payer), lost, ann, free), "").Amend(w.soon(), Change{Name: "phone", Grant: new(limit(lost, 7)), Controller: anyOf(2, lost, ann, bob)}))
		p := w.proposed(sponsored(w.under("phone", lost), "").Pay(w.soon(), invoice(7), Final))
		w.refuses(nil, "a signature for the sponsor")(w.sends(p))
		w.done(w.sends(p, free))
		w.done(sponsored(w.as(ann, bob, free), "").Amend(w.soon(), Change{Name: "next", Grant: new(limit(next, 7)), End: []string{"phone"}, Controller: anyOf(2, next, ann, bob)}))
		w.fails(sponsored(w.under("phone", lost, free), ""), invoice(1), ErrNoGrant)
		w.pays(sponsored(w.under("next", next, free), ""), invoice(2))
		if spent := before - w.account().Account.Balance; spent != 9 {
			w.Errorf("the user has spent %d", spent)
		}
	})
	tell(t, "keeps to a limit of its own", func(w *world) {
		w.done(w.client().Wallet(sponsor).Amend(w.soon(), Change{Name: "fees", Grant: new(limit(hot, 3))}))
		w.pays(sponsored(w.as(Held(payer), hot), "fees"), invoice(1))
		w.refuses(ErrLimit, `"fees"`, "1 is left")(sponsored(w.as(Held(payer), hot), "fees").Pay(w.soon(), invoice(2), Final))
		w.fails(sponsored(w.as(Held(payer), hot), "other"), invoice(3), ErrNoGrant)
	})
	tell(t, "signs for nothing else", func(w *world) {
		p := w.proposed(sponsored(w.as(), "").Amend(w.soon(), Change{Controller: anyOf(1, Held(sponsor))}))
		if err := p.Approve(w.Context(), Held(sponsor)); err == nil || len(p.Lacks()) != 3 {
			w.Errorf("got %v, and it lacks %q", err, p.Lacks())
		}
	})
}

// Each call's transaction is committed, and then discarded while the call waits.
func TestEveryJobHoldsThroughAReset(t *testing.T) {
	for name, then := range map[string]aftermath{"lost": lost, "carried": carried, "replayed": replayed} {
		tell(t, name, func(w *world) {
			through := func(call func(context.Context) (Outcome, error)) {
				w.Helper()
				w.with(func() { w.unanchored = true })
				time.AfterFunc(2*time.Second, func() {
					w.with(func() {
						last := tx.Of(&w.seen[len(w.seen)-1])
						if w.truth.Store.JudgeHead(last) != tx.RefusedTaken || w.truth.Store.JudgeFinal(last) != "" {
							w.Error("the reset would discard nothing")
						}
						w.reset(then)
						w.unanchored = false
					})
				})
				w.done(call(w.within(time.Minute)))
				w.done(call(w.soon()))
			}
			amends := func(change Change, among ...Key) {
				through(func(ctx context.Context) (Outcome, error) { return w.as(among...).Amend(ctx, change) })
			}
			music := limit(merchant, 100)
			music.Payee = payee
			amends(Change{Name: "hot", Grant: new(limit(hot, 100)), Controller: anyOf(2, ann, bob, carol)}, Held(payer), ann, bob)
			amends(Change{Name: "ride", Grant: new(w.hold(50))}, ann, carol)
			amends(Change{Name: "music", Grant: &music}, bob, carol)
			p, request, free := w.proposed(w.as(ann).Pay(w.soon(), invoice(1), Final)), w.request(5), w.under("hot", hot, Held(sponsor))
			free.Sponsor = &Access{Account: sponsor.Public()}
			through(func(context.Context) (Outcome, error) { return w.sends(p, bob) })
			through(func(ctx context.Context) (Outcome, error) { return w.shop("ride").Capture(ctx, invoice(2), Final) })
			through(func(ctx context.Context) (Outcome, error) { return w.shop("music").Pay(ctx, invoice(3), Final) })
			through(func(ctx context.Context) (Outcome, error) { return free.Pay(ctx, invoice(4), Final) })
			through(func(ctx context.Context) (Outcome, error) { return free.PayRequest(ctx, request, Final) })
			w.done(w.client().AwaitRequest(w.soon(), request))
			through(func(ctx context.Context) (Outcome, error) { return w.as(ann, bob).EndGrant(ctx, "hot") })
			w.fails(free, invoice(6), ErrNoGrant)
			w.hasPaid(1, 2, 3, 4, 5)
			if g, _, err := w.client().Grant(w.soon(), payer.Public(), "music"); err != nil || g.Spent != 4 || must.Get(w.account().Reserved()) != 0 {
				w.Errorf("the subscription has spent %d: %v", g.Spent, err)
			}
		})
	}
}

func TestAProposalSaysOnlyWhatIsSigned(t *testing.T) {
	tell(t, "whatever its file says", func(w *world) {
		w.grants("hot", limit(hot, 100))
		w.handsOver()
		p := w.proposed(w.as(ann).Amend(w.soon(), Change{Name: "next", Grant: new(limit(bob, 1234)), End: []string{"hot"}}))
		file, other := must.Get(json.Marshal(p)), w.proposed(w.as(bob).Pay(w.soon(), invoice(1), Final))
		_, steps := p.draft.Bytes()
		_, otherSteps := other.draft.Bytes()
		for was, forged := range map[string]string{
			`"next"`: `"rent"`, `"proposal":1`: `"proposal":2`, `"id"`: `"note":"","id"`, fmt.Sprintf("%x", steps[0]): fmt.Sprintf("%x", otherSteps[0]),
			ann.Keyholder().Key.String(): bob.Keyholder().Key.String(), fmt.Sprintf("%x", p.signatures[0].Value[:]): fmt.Sprintf("%x", other.signatures[0].Value[:]),
		} {
			if _, err := ReadProposal(bytes.ReplaceAll(file, []byte(was), []byte(forged))); err == nil {
				w.Errorf("it is read with %s for %s", forged, was)
			}
		}
		renamed := must.Get(ReadProposal(bytes.Replace(file, []byte(`"hot"`), []byte(`"old"`), 1))).Words()
		if words := p.Words(); !strings.Contains(words, `End the grant "hot"`) || !strings.Contains(words, "a limit of 1,234") || !strings.Contains(renamed, "End the grant key:") {
			w.Errorf("the words are\n%s\nand then\n%s", words, renamed)
		}
		if p.Merge(other) == nil {
			w.Error("it takes another order's signatures")
		}
	})
}

func TestKeyholdersAreReadAsWritten(t *testing.T) {
	for _, k := range []tx.Keyholder{ann.Keyholder(), newPhone().Keyholder()} {
		if read, err := ParseKeyholder(FormatKeyholder(k)); err != nil || read != k {
			t.Errorf("%v is read as %v: %v", k, read, err)
		}
	}
	for _, bad := range []string{"", payee.String(), "passkey:", "passkey:01" + payee.String(), "passkey:02" + strings.Repeat("ff", 32)} {
		if _, err := ParseKeyholder(bad); err == nil {
			t.Errorf("%q is read", bad)
		}
	}
}
