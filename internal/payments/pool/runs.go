package pool

import (
	"math/bits"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

// A Run is payments that one validator has spread to all, so that any proposer can pick from them.
type Run struct {
	// Name is what a proposer calls it.
	Name     [16]byte
	payments []chain.Payment
	ids      []chain.Hash
	places   []ledger.Places
	// serial rises in the order in which the pool took runs.
	serial uint32
	// checked marks the good signatures, and first the payments that no other run had brought a rival or copy of.
	// Both are fixed once Hold returns. waiting marks those whose nonce is still unused, and needs scan.
	checked, first, waiting Bits
	// prunes counts those that it has been through, and picked says that the last one's batch took from it. They need scan.
	prunes       int
	picked       bool
	left, earned atomic.Int32
	retired      atomic.Bool
}

// NewRun hashes a run's payments. It can be gathered from at once, and picked from once the pool holds it.
func (p *Pool) NewRun(name [16]byte, payments []chain.Payment, places []ledger.Places) *Run {
	n := len(payments)
	r := &Run{Name: name, payments: payments, places: places, ids: make([]chain.Hash, n), checked: newBits(n), first: newBits(n), waiting: newBits(n)}
	chain.PaymentIDs(p.chainID, payments, r.ids)
	return r
}

// Len returns the number of payments.
func (r *Run) Len() int { return len(r.payments) }

// Waiting returns how many could still enter a batch, as of the last Prune.
func (r *Run) Waiting() int { return int(r.left.Load()) }

// Earned returns how many were the first that this node saw for a nonce that has since been used.
func (r *Run) Earned() int { return int(r.earned.Load()) }

// Retire stops proposals from picking the run's payments.
func (r *Run) Retire() { r.retired.Store(true) }

func (r *Run) claim(i int) chain.Claim {
	return chain.Claim{Key: r.payments[i].From, Digest: r.ids[i], Signature: r.payments[i].Signature}
}

// A runEntry is one payment of a run.
type runEntry struct {
	run   *Run
	index int
}

func (e runEntry) payment() *chain.Payment { return &e.run.payments[e.index] }

// Hold checks peers' runs together and keeps them for proposals. It returns those that hold a forgery, and keeps
// the rest of their payments too. It checks no payment whose nonce is used, and none that another run has brought.
func (p *Pool) Hold(runs []*Run) (forged []*Run) { return p.hold(runs, false) }

// HoldOwn is Hold for this node's clients' payments, which were checked as they came.
func (p *Pool) HoldOwn(run *Run) { p.hold([]*Run{run}, true) }

func (p *Pool) hold(runs []*Run, trusted bool) (forged []*Run) {
	p.holding.Lock()
	defer p.holding.Unlock()
	unchecked, claims := p.scratch.entries[:0], p.scratch.claims[:0]
	var copies [][2]runEntry
	for _, r := range runs {
		accounts := p.head.HeadSenders(r.Len(), func(i int) (*chain.Key, ledger.Places) { return &r.payments[i].From, r.places[i] })
		p.seen.enrol(r)
		for i, account := range accounts {
			if i%prefetchAtOnce == 0 {
				p.seen.prefetch(r.payments[i:min(i+prefetchAtOnce, r.Len())])
			}
			if account.Nonce != ledger.NoAccount && r.payments[i].Nonce < account.Nonce {
				continue
			}
			entry := runEntry{r, i}
			earlier, taken := p.seen.note(entry)
			if !taken {
				r.first.set(i)
			}
			switch {
			case trusted:
				r.checked.set(i)
			case taken && *earlier.payment() == r.payments[i]:
				copies = append(copies, [2]runEntry{entry, earlier})
			default:
				unchecked, claims = append(unchecked, entry), append(claims, r.claim(i))
			}
		}
	}
	bad := p.verifier.Forged(claims)
	for i, entry := range unchecked {
		if len(bad) == 0 || bad[0] != i {
			entry.run.checked.set(entry.index)
		} else if bad = bad[1:]; len(forged) == 0 || forged[len(forged)-1] != entry.run {
			forged = append(forged, entry.run)
		}
	}
	clear(unchecked)
	p.scratch.entries, p.scratch.claims = unchecked, claims
	for _, pair := range copies {
		if later, earlier := pair[0], pair[1]; earlier.run.checked.has(earlier.index) {
			later.run.checked.set(later.index)
		}
	}
	for _, r := range runs {
		copy(r.waiting, r.checked)
		r.left.Store(int32(r.waiting.Count()))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.runs = append(p.runs, runs...)
	return forged
}

// candidates adds the payments that could still enter a batch. It needs scan.
func (r *Run) candidates(into []candidate) []candidate {
	if r.retired.Load() {
		return into
	}
	for i := range r.waiting.all() {
		into = append(into, candidate{Payment: &r.payments[i], run: r, index: int32(i)})
	}
	return into
}

func (p *Pool) accountsOf(candidates []candidate) []chain.Account {
	return p.head.HeadSenders(len(candidates), func(i int) (*chain.Key, ledger.Places) {
		if c := &candidates[i]; c.run != nil {
			return &c.From, c.run.places[c.index]
		}
		return &candidates[i].From, ledger.Places{}
	})
}

// drafted is what a batch took from runs.
type drafted struct {
	batch chain.BatchRef
	picks []RunPicks
}

// Drafted says that a batch holds all of some picks. Should it commit, Prune need not ask the ledger about them.
func (p *Pool) Drafted(batch chain.BatchRef, picks []RunPicks) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.drafted = drafted{batch, picks}
}

// takeDrafted marks what the head's batch took from runs, and reports false if that is not known.
func (p *Pool) takeDrafted() bool {
	_, _, head := p.head.Head(chain.Key{})
	p.mu.Lock()
	d := p.drafted
	p.drafted = drafted{}
	p.mu.Unlock()
	if d.batch != head || len(d.picks) == 0 {
		return false
	}
	for _, some := range d.picks {
		r, earned := some.Run, 0
		for at := range r.waiting {
			taken := r.waiting[at]
			if some.Chosen != nil {
				taken &= some.Chosen.eight(at)
			}
			r.waiting[at] &^= taken
			earned += bits.OnesCount8(taken & r.first[at])
		}
		r.picked = true
		r.earned.Add(int32(earned))
	}
	return true
}

// pruneRun asks the ledger about each payment that still waits.
func (p *Pool) pruneRun(now chain.Time, r *Run, waiting []candidate) {
	left, earned := 0, 0
	for k, account := range p.accountsOf(waiting) {
		c := waiting[k]
		switch {
		case !settled(now, c.Payment, account.Nonce):
			left++
			continue
		case account.Nonce != ledger.NoAccount && c.Nonce < account.Nonce && r.first.has(int(c.index)):
			earned++
		}
		r.waiting.clear(int(c.index))
	}
	r.left.Store(int32(left))
	r.earned.Add(int32(earned))
}

func (p *Pool) pruneRuns(now chain.Time) {
	// A young run that no batch has come to is most likely all there still, and a proposer would skip what is not.
	const young = 2
	exact := p.takeDrafted()
	var waiting []candidate
	for _, r := range view(p, &p.runs) {
		if !exact || r.picked || r.prunes >= young {
			waiting = r.candidates(waiting[:0])
			p.pruneRun(now, r, waiting)
		}
		r.prunes, r.picked = r.prunes+1, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	var kept []*Run
	for _, r := range p.runs {
		if r.Waiting() > 0 {
			kept = append(kept, r)
		} else {
			p.seen.forget(r)
		}
	}
	p.runs = kept
}

// HasRuns reports that a proposal could pick payments from runs.
func (p *Pool) HasRuns() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.runs) > 0
}

// InRuns returns about how many payments wait in runs.
func (p *Pool) InRuns() (count int) {
	for _, r := range view(p, &p.runs) {
		count += r.Waiting()
	}
	return count
}

// markHeld marks the payments of a batch whose signatures were checked in a run.
func (p *Pool) markHeld(batch *chain.Batch, checked []bool) {
	p.holding.Lock()
	defer p.holding.Unlock()
	var payment chain.Payment
	for i := range checked {
		payment.Decode(batch.Body[i*chain.EntrySize:])
		if held, ok := p.seen.find(spotOf(&payment)); ok && held.run.checked.has(held.index) && *held.payment() == payment {
			checked[i] = true
		}
	}
}
