package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

// A promised is what a story's observer knows of one grant, from the transactions that have entered and their postings alone.
type promised struct {
	tx.Grant
	spent uint64
	ended bool
	// bySecond has what was spent in each batch's second.
	bySecond map[uint64]uint64
}

// A grantStory has ann make and end grants, and bob use and abuse them. All that was ever signed may come again at any time.
type grantStory struct {
	*desk
	*rand.Rand
	made   []tx.Authority
	terms  map[chain.OrderKey]tx.Grant
	signed []*tx.Signed
	seen   map[string]int
}

func (s *grantStory) envelope(p txtest.Payer) tx.Envelope {
	return p.Envelope(fmt.Sprint(s.IntN(20+4*len(s.signed))), s.second-s.Uint64N(2)*s.Uint64N(tx.MaxLife)+s.Uint64N(2)*s.Uint64N(100))
}

func (s *grantStory) draw() *tx.Signed {
	roll, e := s.IntN(20), s.envelope(s.ann)
	if roll == 0 || len(s.made) == 0 {
		g := tx.Grant{Keyholders: tx.OneKey(s.bob.Signer.Public()), End: s.second + s.Uint64N(4*tx.MinPeriod), Amount: 20 + s.Uint64N(100), Period: s.Uint64N(2) * tx.MinPeriod}
		if s.IntN(2) == 0 {
			g.Payee = s.bob.Signer.Public()
		}
		e.Space, e.ID = tx.ControllersSpace, tx.HashID(fmt.Sprint("grant ", len(s.made)))
		made := s.ann.One(e, tx.Step{Grant: &g})
		s.made, s.terms[made.Key()] = append(s.made, tx.Authority{Account: made.Payer(), Keyholders: g.Keyholders, Grant: made.Key()}), g
		return made
	}
	right := s.made[len(s.made)-1-s.IntN(min(len(s.made), 4))]
	ends := []tx.End{{Grant: s.made[len(s.made)-1-s.IntN(min(len(s.made), 8))].Grant}}
	pays := tx.Step{Transfers: []tx.Transfer{s.to([]txtest.Payer{s.bob, s.bob, s.carol}[s.IntN(3)], s.Uint64N(30))}}
	switch roll {
	case 1:
		return s.ann.One(e, tx.Step{Ends: ends})
	case 2, 3, 4:
		return s.signed[len(s.signed)-1-s.IntN(min(len(s.signed), 60))]
	}
	if end := s.terms[right.Grant].End; s.IntN(6) > 0 && end >= e.Since {
		e.Expiry = min(e.Expiry, end)
	}
	if roll == 5 { // the grant pays another's fee
		e.Payer, e.Sponsor = tx.Authority{Account: s.carol.Signer.Public()}, &right
		return txtest.Sign(e, []tx.Step{{Cancel: true}}, s.carol.Signer, s.bob.Signer)[0]
	}
	e.Payer, e.Space = right, s.terms[right.Grant].Payee
	switch roll {
	case 6:
		pays.Ends = ends
	case 7:
		pays = tx.Step{Cancel: true}
	case 8:
		pays.Grant = &tx.Grant{Keyholders: right.Keyholders, End: tx.Never, Amount: 1000, Period: tx.MinPeriod}
	case 9, 10:
		steps := txtest.Sign(e, []tx.Step{pays, pays}, s.bob.Signer)
		s.signed = append(s.signed, steps[1])
		return steps[0]
	}
	return s.bob.One(e, pays)
}

// observe takes a transaction that has entered in the desk's second.
func (s *grantStory) observe(grants map[chain.OrderKey]*promised, begun map[chain.OrderKey]bool, t *tx.Signed, fee uint64) {
	e, step := t.Envelope(), t.Operations()
	user, cost := &e.Payer, fee
	if e.Sponsor != nil {
		user = e.Sponsor
	} else if !begun[t.Key()] {
		begun[t.Key()], cost = true, cost+e.Total
	}
	if g := grants[user.Grant]; user.HasGrant() {
		if g == nil || g.ended || s.second > g.End || step.Grant != nil {
			s.t.Fatalf("%+v is used at %d", g, s.second)
		}
		for _, paid := range step.Transfers {
			if g.Payee != (chain.Key{}) && paid.To != g.Payee {
				s.t.Fatalf("%+v pays %s", g, paid.To)
			}
		}
		g.spent, g.bySecond[s.second] = g.spent+cost, g.bySecond[s.second]+cost
		s.checkLimit(g)
	}
	for _, end := range step.Ends {
		g := grants[end.Grant]
		if g == nil || g.ended || user.Grant != end.Grant && (user.HasGrant() || g.Period == 0 && s.second <= g.End) {
			s.t.Fatalf("%+v is ended at %d under %v", g, s.second, user.Grant)
		}
		g.ended = true
		s.seen[fmt.Sprintf("ended: hold %t, by itself %t", g.Period == 0, user.HasGrant())]++
	}
	if step.Grant != nil {
		grants[t.Key()] = &promised{Grant: *step.Grant, bySecond: map[uint64]uint64{}}
	}
}

// checkLimit goes by the batches' times. What is signed in one period may enter up to tx.MaxLife into the next.
func (s *grantStory) checkLimit(g *promised) {
	if g.Period == 0 && g.spent > g.Amount {
		s.t.Fatalf("%+v has passed its hold", g)
	} else if g.Period == 0 {
		return
	}
	for first := s.second / g.Period; first+6 > s.second/g.Period; first-- {
		var spent uint64
		for second, cost := range g.bySecond {
			if second > first*g.Period+tx.MaxLife {
				spent += cost
			}
		}
		if spent > (s.second/g.Period-first+1)*g.Amount {
			s.t.Fatalf("%+v has spent %d since period %d, at %d", g, spent, first, s.second)
		}
	}
	if g.spent > g.Amount {
		s.seen["a limit that came back"]++
	}
}

func TestAGrantNeverPassesItsLimitOrItsEndAndNobodyElseFreesItsHoldEarly(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(30) {
		s := &grantStory{desk: newDesk(t), Rand: rand.New(rand.NewPCG(seed, 4)), terms: map[chain.OrderKey]tx.Grant{}, seen: seen}
		grants, begun := map[chain.OrderKey]*promised{}, map[chain.OrderKey]bool{}
		for range 100 {
			s.second += s.Uint64N(3) * s.Uint64N(400)
			var batch []chain.Payment
			for range 1 + s.IntN(6) {
				s.signed = append(s.signed, s.draw())
				batch = append(batch, s.signed[len(s.signed)-1].Handle())
			}
			entry := 0
			for i, refusal := range s.commit(batch...) {
				if seen[refusal]++; refusal == "" {
					one := tx.Of(&batch[i])
					posting, _ := tx.ReadPosting(new(s.last.Payment(entry + one.Entries() - len(one.Transfers()) - 1)))
					s.observe(grants, begun, one, posting.Fee)
					entry += one.Entries()
				}
			}
			proven := must.Get(s.view(s.ann, tx.Query{Kind: tx.KindGrant}).Grants())
			for key, g := range grants {
				if kept, exists := proven[key]; exists == g.ended || exists && g.Period == 0 && kept.Held() != g.Amount-g.spent {
					t.Fatalf("seed %d: %+v is proven as %+v", seed, g, kept)
				}
			}
		}
	}
	for _, want := range []string{
		"limit", "hold", "no_grant", "grant_ends", "scope", "time", "a limit that came back",
		"ended: hold true, by itself true", "ended: hold true, by itself false", "ended: hold false, by itself false",
	} {
		if seen[want] == 0 {
			t.Errorf("no story had %q", want)
		}
	}
}

func TestARevocationNeedsNoRation(t *testing.T) {
	d := newDesk(t)
	hot := d.grant("hot", tx.Grant{End: tx.Never, Amount: 500, Period: tx.MinPeriod})
	end := tx.Step{Ends: []tx.End{{Grant: hot.Grant}}}
	paying := tx.Step{Ends: end.Ends, Transfers: []tx.Transfer{{To: chain.Key{7}}}}
	_, refusals := build(d.State, now, &Ration{}, d.ann.One(d.ann.Envelope("a", d.second), paying).Handle(), d.ann.One(d.ann.Envelope("b", d.second), end).Handle())
	if refusals[0] != string(tx.RefusedRation) || refusals[1] != "" {
		t.Errorf("got %q", refusals)
	}
}
