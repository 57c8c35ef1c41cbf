package sim

import (
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// The names of the checks on a closing.
const (
	checkCloses      = "a dead chain closes and pays"
	checkStaysOpen   = "a sound chain stays open"
	checkStaysClosed = "nothing is final after the closing"
	checkPaidOnce    = "each account is paid its own, once"
)

type closingModel struct {
	// unsettling has validators say that no movement is final, as censors of one must.
	unsettling bool
	// movedAt is the true time at which a new batch last became final.
	movedAt chain.Time
	// closed is the first closing that any member signed, with the escrow's balance by the model.
	closed  *api.Closed
	balance uint64
	// payees are the addresses that controllers have signed for.
	payees map[chain.Key]chain.Key
	// paid and cursor are the payer's.
	paid   map[string]uint64
	cursor string
}

func (m *model) closedState() *batchState { return m.batch(m.closing.closed.Block.Tip.ID) }

func (m *model) readClosing(log *anchor.Log, e *anchor.Entry) {
	c, money := &m.closing, &m.money
	c.closed, c.balance = log.Closed(), money.logged[len(money.logged)-1].escrow
	c.payees, c.paid, money.confirmed = map[chain.Key]chain.Key{}, map[string]uint64{}, len(money.logged)
	m.w.note("closed: " + string(c.closed.Cause))
	var stood time.Duration
	if c.closed.Cause == api.NoFinalBatch {
		stood = m.w.now.Sub(c.movedAt)
	} else if money.settled < len(money.logged) {
		stood = m.w.now.Sub(money.logged[money.settled].at)
	}
	if limit := m.rulesAt(e.Index).CloseAfter; limit == 0 || stood < limit || c.closed.Block != m.checkpoint() {
		m.w.fail(checkStaysOpen, "it closes at %s after %s of %s", describeBlock(c.closed.Block), stood, limit)
	}
}

// watchClosed judges a member's log once the chain has closed. Restores may then give it several histories, which must agree on the money.
func (m *model) watchClosed(member *anchorMember) {
	log, closed := member.life.Authority().Log(), m.closing.closed
	if own := log.Closed(); log.Checkpoint().Height > closed.Block.Height || (own != nil && *own != *closed) {
		m.w.fail(checkStaysClosed, "%s has the checkpoint %s, and the closing %+v", member, describeBlock(log.Checkpoint()), own)
	} else if own == nil {
		return
	}
	paid := map[string]bool{}
	for _, e := range log.Entries(log.Closing().Index, math.MaxInt) {
		if p := e.Payout(); p != nil && paid[p.ID] {
			m.w.fail(checkPaidOnce, "the log of %s has %+v twice", member, p)
		} else if p != nil {
			paid[p.ID] = true
			m.checkPayout(*p)
		}
	}
}

func (m *model) checkPayout(p api.Payout) {
	final := m.closedState()
	unmade := m.money.logged[final.moved:]
	want := api.Payout{ID: p.Account.String(), Account: p.Account, To: m.closing.payees[p.Account]}
	held := final.lasting.Reserved()[p.Account]
	want.Amount = final.accounts[p.Account].Balance + held
	for _, l := range unmade {
		if l.Kind == chain.MovementClaim && chain.ExitOf(l.To) == p.Account {
			want.Amount -= l.Amount
			m.w.counts["paid out less an unmade claim"]++
		}
	}
	if i := slices.IndexFunc(unmade, func(l loggedMovement) bool { return l.Kind == chain.MovementDeposit && l.ID == p.Deposit }); i >= 0 {
		want = api.Payout{ID: "deposit:" + p.Deposit, Deposit: p.Deposit, Amount: unmade[i].Amount}
		m.w.counts["deposit paid back"]++
	} else if held > 0 {
		m.w.counts["paid out with holds"]++
	}
	if p != want {
		m.w.fail(checkPaidOnce, "the anchor pays %+v, and the model %+v", p, want)
	}
}
