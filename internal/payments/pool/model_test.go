package pool

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"harbor.example/kestrel/chain"
)

// model keeps plain lists, and so can say what a pool with room must hold.
type model struct {
	*rig
	now            chain.Time
	own, owed      []chain.Payment
	inbox, checked []chain.Payment
	// An offer stays in its queue even if its nonce is used, so a reset can revive it.
	offered, mayBeChecked []chain.Payment
	forwarded             map[uint64][]chain.Payment
	limits                Limits
	bounded               bool
}

var anyPayment = rapid.Custom(func(t *rapid.T) chain.Payment {
	p := pay(rapid.IntRange(0, 2).Draw(t, "from"), rapid.Uint64Range(0, 5).Draw(t, "nonce"))
	p.Amount = rapid.Uint64Range(0, 1).Draw(t, "amount")
	p.Expires = rapid.SampledFrom([]uint64{1, 3, 100}).Draw(t, "expires")
	return p
})

func (m *model) over(p chain.Payment) bool { return p.Nonce < m.nonces[p.From] || p.ExpiredAt(m.now) }

func (m *model) submitOne(t *rapid.T) {
	p := anyPayment.Draw(t, "payment")
	err := m.Submit(m.now, &p)
	if err != nil && (!m.bounded || !errors.Is(err, ErrFull)) {
		t.Fatal(err)
	}
	if err == nil && !m.over(p) && !slices.Contains(m.own, p) {
		m.own = append(m.own, p)
	}
}

func (m *model) offerSome(t *rapid.T) {
	payments := rapid.SliceOfN(anyPayment, 0, 4).Draw(t, "payments")
	if err := m.Offer(seat(rapid.IntRange(0, 2).Draw(t, "peer")), m.now, encode(payments...)); err != nil && !m.bounded {
		t.Fatal(err)
	}
	m.offered = append(m.offered, payments...)
	m.inbox = append(m.inbox, slices.DeleteFunc(payments, func(p chain.Payment) bool { return p.ExpiredAt(m.now) })...)
}

func (m *model) check(*rapid.T) {
	m.Check(unlimited)
	// An offer behind a gap is put off, so only those that follow on from the ledger are sure to be checked.
	next := maps.Clone(m.nonces)
	for range m.inbox {
		for _, p := range m.inbox {
			if p.Nonce == next[p.From] && !p.ExpiredAt(m.now) {
				next[p.From]++
				m.checked = append(m.checked, p)
			}
		}
	}
	m.mayBeChecked = slices.Clone(m.offered)
	if !m.bounded { // a bounded pool may come back to an offer that it put off
		m.inbox = nil
	}
}

func (m *model) reincludeSome(t *rapid.T) {
	payments := rapid.SliceOfN(anyPayment, 0, 3).Draw(t, "payments")
	m.Reinclude(m.now, payments)
	m.owed = append(m.owed, slices.DeleteFunc(payments, m.over)...)
	if want := m.reach(m.owed); m.Owed() != want {
		t.Fatalf("%d owed payments are ready, want %d", m.Owed(), want)
	}
}

func (m *model) prune(t *rapid.T) {
	used := 0
	for _, p := range m.own {
		if p.Nonce < m.nonces[p.From] {
			used++
		}
	}
	if settled := m.Prune(m.now); settled != used {
		t.Fatalf("%d own payments settled, want %d", settled, used)
	}
	for _, list := range []*[]chain.Payment{&m.own, &m.owed, &m.inbox, &m.checked} {
		*list = slices.DeleteFunc(*list, m.over)
	}
	for slot, sent := range m.forwarded {
		m.forwarded[slot] = slices.DeleteFunc(sent, m.over)
	}
}

func (m *model) forward(t *rapid.T) {
	slot := rapid.Uint64Range(NoSlot+1, 2).Draw(t, "slot")
	want := slices.DeleteFunc(slices.Clone(m.own), func(p chain.Payment) bool { return slices.Contains(m.forwarded[slot], p) })
	if got := decode(m.Forward(slot, 0, unlimited)); !slices.Equal(got, want) {
		t.Fatalf("forwarded %d payments, want %d", len(got), len(want))
	}
	m.forwarded[slot] = append(m.forwarded[slot], want...)
}

// reach counts the nonces that the payments could use up, the slow way.
func (m *model) reach(payments []chain.Payment) (count int) {
	next := maps.Clone(m.nonces)
	for range payments {
		for _, p := range payments {
			if p.Nonce == next[p.From] && !p.ExpiredAt(m.now) {
				next[p.From]++
				count++
			}
		}
	}
	return count
}

func (m *model) invariant(t *rapid.T) {
	all := slices.Concat(m.owed, m.own, m.checked)
	batch := m.Select(m.now, 100)
	next := maps.Clone(m.nonces)
	for _, p := range batch {
		if p.Nonce != next[p.From] || p.ExpiredAt(m.now) || !slices.Contains(slices.Concat(all, m.mayBeChecked), p) {
			t.Fatalf("selected %+v, which may not enter", p)
		}
		next[p.From]++
		if i := slices.IndexFunc(m.owed, func(s chain.Payment) bool {
			return s.From == p.From && s.Nonce == p.Nonce && !s.ExpiredAt(m.now)
		}); i >= 0 && m.owed[i] != p {
			t.Fatalf("%+v took the nonce of an owed payment", p)
		}
	}
	if m.bounded {
		if all = m.owed; m.offers.queued == 0 {
			all = slices.Concat(m.owed, m.own)
		}
	}
	if want := m.reach(all); len(batch) < want {
		t.Fatalf("selected %d payments, want %d", len(batch), want)
	}
	if own, offered := m.Len(); own != len(m.own) || own > m.limits.Own || offered > m.limits.Offered {
		t.Fatalf("holds %d own (want %d) and %d offered, under %+v", own, len(m.own), offered, m.limits)
	}
}

func TestPoolFollowsTheModel(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		m := &model{forwarded: map[uint64][]chain.Payment{}, limits: roomy, bounded: rapid.Bool().Draw(rt, "bounded")}
		if m.bounded {
			m.limits = Limits{Own: 8, Offered: 8, Batch: 2}
		}
		m.rig = newRig(t, m.limits)
		rt.Repeat(map[string]func(*rapid.T){
			"": m.invariant, "submit": m.submitOne, "offer": m.offerSome, "check": m.check,
			"reinclude": m.reincludeSome, "prune": m.prune, "forward": m.forward,
			"commit": func(t *rapid.T) { m.commit(m.Select(m.now, rapid.IntRange(0, 3).Draw(t, "limit"))) },
			"reset":  func(t *rapid.T) { m.nonces[key(rapid.IntRange(0, 2).Draw(t, "sender"))] /= 2 },
			// Time stops short of evictions, which have tests of their own.
			"wait": func(*rapid.T) { m.now = min(m.now+1000, 5000) },
		})
		m.Prune(m.now.Add(time.Hour))
		expectEmpty(rt, m.Pool)
	})
}

func TestARepeatFreesAnOfferWhoseGapTheLedgerHasClosed(t *testing.T) {
	r := newRig(t, roomy)
	r.offer(1, 0, pay(1, 1))
	r.Check(unlimited)
	r.commit(run(1, 0, 1))
	r.offer(1, 0, pay(1, 1))
	r.Check(unlimited)
	expect(t, r.Select(0, unlimited), pay(1, 1))
}
