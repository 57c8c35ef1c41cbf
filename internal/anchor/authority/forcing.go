package authority

import (
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/tx"
)

// A force is a forced withdrawal whose signatures and proof are checked.
type force struct {
	chain.Movement
	expiry uint64
	// The account had a balance after a batch, with a supply.
	balance uint64
	batch   chain.BatchRef
	supply  chain.Supply
}

// CheckForce needs no Authority, so that a forgery never holds one up.
func CheckForce(chainID chain.Hash, v chain.Verifier, f *tx.Force) (Instruction, error) {
	m, balance, err := f.Verify(v, chainID)
	if err != nil {
		return Instruction{}, api.Refuse(api.CodeBadWithdrawal, "%v", err)
	}
	return Instruction{force: &force{m, f.Expiry, balance, f.Batch.Ref(), f.Records.Supply}}, nil
}

// force returns the number of the withdrawal's movement, also to a repeat.
func (t *teller) force(f *force) (api.Claimed, error) {
	if !t.log.Allows(release.Closings) {
		return api.Claimed{}, api.Refuse(api.CodeNotSwitchedOn, "a forced withdrawal needs protocol %d", release.Closings)
	} else if err := t.checkRecent(f.batch, f.supply); err != nil {
		return api.Claimed{}, err
	}
	if number, earlier, found := t.forcedSince(f); found && sameOrder(earlier, f.Movement) {
		return api.Claimed{To: f.To, Movement: number}, nil
	} else if found {
		return api.Claimed{}, api.Refuse(api.CodeBadProof, "the account has had the forced withdrawal %d since that proof; get a new proof once that is final", number)
	}
	fee, checkpoint := t.log.Rules().Charge(chain.PaidOpening), t.log.Checkpoint()
	switch {
	case t.now.Seconds() > f.expiry:
		return api.Claimed{}, api.Refuse(api.CodeBadWithdrawal, "it expired in the Unix second %d, and the anchor's clock says %d", f.expiry, t.now.Seconds())
	case fee > f.Forcing.MaxFee:
		return api.Claimed{}, api.Refuse(api.CodeBadWithdrawal, "its fees are %d, and it allows %d", fee, f.Forcing.MaxFee)
	case f.balance < fee || f.balance-fee < f.Amount:
		return api.Claimed{}, api.Refuse(api.CodeBadWithdrawal, "the final balance of %d does not cover %d and the fees of %d", f.balance, f.Amount, fee)
	case checkpoint.Fork < t.log.Fork() || checkpoint.Carrying: // it could fall due ahead of the replay
		return api.Claimed{}, api.Refuse(api.CodeNotReady, "a forced withdrawal waits until the reset's carry has ended")
	case t.unsettledClaims >= mostUnsettledClaims:
		return api.Claimed{}, errBacklog
	}
	m, number := f.Movement, t.supply.Movements
	m.Forcing.Fork, m.Forcing.Yields = t.log.Fork(), mayOwe(t.log, t.now)
	isWary := t.log.Allows(release.WaryForcing)
	m.Forcing.HeedsStamp, m.Forcing.NoPast = isWary, isWary && m.Forcing.NoPast
	t.unsettledClaims++
	return api.Claimed{To: f.To, Movement: number}, t.move(m)
}

// orphansLife is how long after a reset its orphans may still pay.
const orphansLife = chain.MaxExpiry + 10*time.Minute

// mayOwe goes by the log, since censors could keep arrears in the ledger for ever.
func mayOwe(log *anchor.Log, now chain.Time) bool {
	opened := log.Opening(log.Fork()).Time
	return opened != 0 && now.Sub(opened) < orphansLife
}

func sameOrder(a, b chain.Movement) bool {
	return a.Forcing.Order == b.Forcing.Order && a.To == b.To && a.Amount == b.Amount && a.Reference == b.Reference
}

// forcedSince finds one of the account's that the proof's ledger had yet to make.
func (t *teller) forcedSince(f *force) (number uint64, _ chain.Movement, found bool) {
	logged := t.escrow.Supply().Movements
	for i, m := range t.escrow.Between(f.supply.Movements, logged) {
		if m.Kind == chain.MovementForced && m.Forcing.From == f.Forcing.From {
			return f.supply.Movements + uint64(i), m.Movement, true
		}
	}
	for i, m := range t.moved {
		if m.Kind == chain.MovementForced && m.Forcing.From == f.Forcing.From {
			return logged + uint64(i), m, true
		}
	}
	return 0, chain.Movement{}, false
}
