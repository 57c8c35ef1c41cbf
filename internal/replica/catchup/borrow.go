package catchup

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/peers"
)

const (
	// accountsPerPayment is how many accounts can be fetched in the time that one payment is checked and executed.
	accountsPerPayment = 10
	// loansPerFork allows for a target that moves once. More would let liars waste time by taking their word back.
	loansPerFork = 2
	// tallyEvery spares a large set a count of its vouchers after each message.
	tallyEvery = 20 * time.Millisecond
)

// borrowing is a validator's choice of a state to take in place of many orphans. docs/protocol.md has the argument.
type borrowing struct {
	fork  chain.Fork
	tries int
	next  chain.Time
	// backfillAt is when to fetch the skipped batches even if the carry goes on, or zero.
	backfillAt chain.Time
	yielding   yielding
	// expected is when an empty node first put off executing, for the sake of a loan.
	expected chain.Time
}

func vouching(tip chain.BatchRef) func(*peers.Peer) bool {
	return func(p *peers.Peer) bool { return slices.Contains(p.Status.Vouches, tip) }
}

// vouched reports that an honest validator of the signing set is among the serving peers that match.
func (m *Machine) vouched(set *chain.Set, match func(*peers.Peer) bool) bool {
	return set.MeetsEveryQuorum(set.StakeOf(func(key chain.Key) bool {
		p := m.Peers.Get(key)
		return m.Peers.Serves(p) && match(p)
	}))
}

// Borrowing reports that a state is arriving in place of the orphans, so that nothing else need arrive.
func (m *Machine) Borrowing() bool { return m.download.isLoan() && m.arriving() }

// LoanCounts reports whether votes may rest on the loan. They may once the chain has taken its batch, and
// before that only while an honest holder vouches, or the node would insist on orphans that nobody can supply.
// path leads from the head's tip to the end of the carry.
func (m *Machine) LoanCounts(set *chain.Set, path []chain.BatchRef) bool {
	loan, _ := m.Chain.Loan()
	if loan.ID.IsZero() {
		return false
	}
	if tip := m.Chain.Head().Tip; tip.Seq >= loan.Seq {
		_, found := m.Chain.Between(loan, tip)
		return found != chainstate.Apart
	}
	at := slices.Index(path, loan)
	if at < 0 {
		return false
	}
	leadsOn := func(ref chain.BatchRef) bool { return slices.Contains(path[at:], ref) }
	return m.vouched(set, func(p *peers.Peer) bool { return slices.ContainsFunc(p.Status.Vouches, leadsOn) })
}

// expectsLoan reports that an empty node should execute nothing yet. That would have it read the opening
// balances, which takes both cores for a second, when a few round trips may show that it can do without them.
func (m *Machine) expectsLoan(goal Goal) bool {
	vouches := func(p *peers.Peer) bool { return len(p.Status.Vouches) > 0 && goal.Set.Has(p.Key) }
	if !goal.empty() || (!m.carries(goal) && !slices.ContainsFunc(m.Peers.Connected(), vouches)) {
		return false
	}
	b := &m.borrowing
	b.expected = cmp.Or(b.expected, m.Clock.Now())
	return !m.Clock.Reached(b.expected.Add(peers.RetryBulk))
}

// considerLoan starts to fetch a state, or drops one that too few still vouch for.
func (m *Machine) considerLoan(goal Goal) {
	d, b := &m.download, &m.borrowing
	if b.fork != goal.Fork {
		*b = borrowing{fork: goal.Fork, expected: b.expected}
	}
	needy := goal.Votes && !goal.DiskFull && b.tries < loansPerFork && (goal.empty() || !m.Chain.Holds(goal.End))
	if d.installing || (!needy && !d.isLoan()) || !m.Clock.Reached(b.next) {
		return
	}
	b.next = m.Clock.Now().Add(tallyEvery)
	if d.isLoan() {
		if tip := d.snapshot.Block().Tip; m.vouched(goal.Set, vouching(tip)) && !m.Chain.Holds(tip) {
			return
		}
		*d = download{}
	}
	tip := m.bestVouched(goal)
	if !needy || !m.worthBorrowing(tip, goal) {
		return
	}
	b.tries++
	m.Log.Info("fetching the state at the carried tip", "seq", tip.Seq)
	now := m.Clock.Now()
	*d = download{snapshot: m.NewSnapshot(chain.Header{Tip: tip}), requests: map[uint64]*transfer{}, accepted: now, backed: true, began: now}
}

// bestVouched returns the highest batch on the way to the goal that over a third of the stake vouches for, or zero.
func (m *Machine) bestVouched(goal Goal) (best chain.BatchRef) {
	support := map[chain.BatchRef]chain.Stake{}
	for _, v := range goal.Set.Members() {
		p := m.Peers.Get(v.Key)
		if !m.Peers.Serves(p) {
			continue
		}
		for i, tip := range p.Status.Vouches {
			if !slices.Contains(p.Status.Vouches[:i], tip) {
				support[tip] += v.Stake
			}
		}
	}
	for tip, stake := range support {
		if cmp.Or(cmp.Compare(tip.Seq, best.Seq), bytes.Compare(tip.ID[:], best.ID[:])) <= 0 || !goal.Set.MeetsEveryQuorum(stake) {
			continue
		}
		if _, found := m.Chain.Between(tip, goal.End); found == chainstate.Linked || goal.empty() {
			best = tip
		}
	}
	return best
}

// worthBorrowing reports that the batches known to be missing up to a tip would take longer than its state.
func (m *Machine) worthBorrowing(tip chain.BatchRef, goal Goal) bool {
	if goal.empty() {
		return tip.Seq > 0 && !m.Chain.Holds(tip) // it needs some state anyway, and waiting for reports and headers would cost it half a second
	}
	batches, payments := 0, 0
	for b := m.Chain.Batch(tip.ID); b.Known() && !m.Chain.Holds(tip); b = m.Chain.Batch(tip.ID) {
		batches++
		payments += int(b.Header.Count)
		if uint64(batches) > m.Peers.Slack() && payments*accountsPerPayment > goal.Wallets {
			return true
		}
		tip = b.Header.ParentRef()
	}
	return false
}
