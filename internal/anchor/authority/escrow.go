package authority

import (
	"cmp"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

const (
	// mostUnsettled bounds the movements that a summary keeps, and so also how fast the log grows.
	mostUnsettled = 4096
	// Anyone may claim, so claims stop sooner, and leave the rest to deposits.
	mostUnsettledClaims = 512
	// mostAhead keeps one wrong date from barring new deposits, once it is forgotten.
	mostAhead = 5 * time.Minute
)

// An Instruction asks for a deposit, or else for a claim.
type Instruction struct {
	deposit chain.Movement
	exit    *chain.ExitProof
	balance uint64
}

// IsDeposit reports which.
func (i Instruction) IsDeposit() bool { return i.exit == nil }

// CheckDeposit checks all of a deposit that needs no log.
func CheckDeposit(d api.Deposit) (Instruction, error) {
	if err := d.Movement().Check(); err != nil {
		return Instruction{}, api.Refuse(api.CodeBadDeposit, "%v", err)
	}
	return Instruction{deposit: d.Movement()}, nil
}

// CheckClaim needs no Authority, so that a forgery never holds one up.
func CheckClaim(proof *chain.ExitProof) (Instruction, error) {
	balance, err := proof.Verify()
	if err != nil {
		return Instruction{}, api.Refuse(api.CodeBadProof, "%v", err)
	}
	return Instruction{exit: proof, balance: balance}, nil
}

// A Result says why an instruction was refused, or what came of a claim.
type Result struct {
	Claimed api.Claimed
	Err     error
}

// DraftMovements judges instructions in order, and returns a nil change if none moves anything.
func (a *Authority) DraftMovements(now chain.Time, instructions []Instruction) (*Change, []Result) {
	var deposits []chain.Movement
	for _, i := range instructions {
		if i.IsDeposit() {
			deposits = append(deposits, i.deposit)
		}
	}
	escrow := a.log.Escrow()
	t := teller{
		log: a.log, escrow: escrow, now: now, supply: escrow.Supply(), outflow: escrow.Outflow,
		marks: escrow.IDs.Find(deposits), claimed: map[chain.Key]uint64{},
	}
	for _, m := range escrow.Between(escrow.Settled, t.supply.Movements) {
		if m.Kind == chain.MovementClaim {
			t.unsettledClaims++
		}
	}
	results := make([]Result, len(instructions))
	for n, i := range instructions {
		if i.IsDeposit() {
			results[n].Err = t.deposit(i.deposit)
		} else if results[n].Err = t.mustBeOpen(); results[n].Err == nil {
			results[n].Claimed, results[n].Err = t.claim(i.exit, i.balance)
		}
	}
	if len(t.entries) == 0 {
		return nil, results
	}
	return a.Draft(now, t.entries...), results
}

// A teller is the escrow as the movements that are drafted so far would leave it.
type teller struct {
	log     *anchor.Log
	escrow  anchor.Escrow
	now     chain.Time
	entries []anchor.Entry

	supply  chain.Supply
	outflow anchor.Outflow
	marks   map[string]anchor.DepositMark
	// claimed has the sum of the drafted claims on each exit.
	claimed         map[chain.Key]uint64
	unsettledClaims int
}

var errBacklog = &api.Error{Code: api.CodeOverloaded, Message: "too many movements of the escrow have yet to become final in the ledger", RetryAfterMS: 1000}

func (t *teller) mustBeOpen() error {
	switch {
	case !t.log.Rules().Escrow:
		return api.Refuse(api.CodeEscrowClosed, "the rule escrow is false on this chain, so the anchor takes no deposit or claim")
	case t.escrow.Settled == 0:
		return api.Refuse(api.CodeNotReady, "the escrow opens once a final batch has borne out its first balance, a few seconds after the rule begins")
	}
	return nil
}

// deposit looks the ID up first, so that any later refusal means that it has not been credited.
func (t *teller) deposit(m chain.Movement) error {
	mark := anchor.MarkOf(m)
	switch known, found := t.marks[m.ID]; {
	case found && known == mark:
		return nil
	case found:
		return api.Refuse(api.CodeDepositConflict, "the ID %q is that of a deposit with another address, amount, reference or date", m.ID)
	case t.escrow.IDs.MayHaveForgotten(m):
		return api.Refuse(api.CodeDepositTooOld, "%q may have been credited, since the anchor has forgotten deposits with as late a date and as high an ID; only if its whole log, with no gap, lacks this one, send it with a later date", m.ID)
	case t.mustBeOpen() != nil:
		return t.mustBeOpen()
	case m.Placed > t.now.Add(mostAhead).Seconds():
		return api.Refuse(api.CodeBadDeposit, "it is placed in the Unix second %d, and the anchor's clock says %d", m.Placed, t.now.Seconds())
	case t.supply.Movements-t.escrow.Settled >= mostUnsettled:
		return errBacklog
	}
	if err := t.move(m); err != nil {
		return api.Refuse(api.CodeBadDeposit, "%v", err)
	}
	t.marks[m.ID] = mark
	return nil
}

func (t *teller) claim(proof *chain.ExitProof, balance uint64) (api.Claimed, error) {
	paid, err := t.paidSince(proof, balance)
	if err != nil {
		return api.Claimed{}, err
	}
	c, limit := api.Claimed{To: proof.To, Earlier: paid}, t.log.Rules().MaxOutflow
	if c.Paid = min(balance-paid, t.outflow.Room(limit, t.now)); c.Paid > 0 {
		if t.unsettledClaims >= mostUnsettledClaims {
			return api.Claimed{}, errBacklog
		}
		c.Movement = t.supply.Movements
		if err := t.move(chain.Movement{Kind: chain.MovementClaim, To: proof.To, Amount: c.Paid}); err != nil {
			return api.Claimed{}, api.Refuse(api.CodeBadProof, "%v", err)
		}
		t.claimed[chain.ExitOf(proof.To)] += c.Paid
		t.outflow, t.unsettledClaims = t.outflow.With(c.Paid, t.now), t.unsettledClaims+1
	}
	if c.Left = balance - paid - c.Paid; c.Left > 0 {
		c.Reopens = t.outflow.Reopens(limit)
	}
	return c, nil
}

// paidSince returns how much of a proven balance is paid, by claims that the proof's ledger had yet to make.
func (t *teller) paidSince(proof *chain.ExitProof, balance uint64) (uint64, error) {
	anchored, logged := t.log.Anchored(), t.escrow.Supply().Movements
	at, found := slices.BinarySearchFunc(anchored, proof.Batch.Seq, func(block chain.Header, seq uint64) int { return cmp.Compare(block.Tip.Seq, seq) })
	switch supply, held := t.escrow.SupplyAt(proof.Supply.Movements); {
	case !found || anchored[at].Tip != proof.Batch.Ref():
		return 0, api.Refuse(api.CodeBadProof, "the proof's batch is not the tip of a recent anchored block; get a new proof")
	case !held || logged-supply.Movements > 4*mostUnsettled: // which bounds the search below
		return 0, api.Refuse(api.CodeBadProof, "the proof's ledger has made %d movements, and the escrow %d; get a new proof", proof.Supply.Movements, logged)
	case supply != proof.Supply:
		return 0, api.Refuse(api.CodeBadProof, "the proof's ledger has made other movements than the escrow")
	}
	exit := chain.ExitOf(proof.To)
	paid := min(t.claimed[exit], balance)
	for _, m := range t.escrow.Between(proof.Supply.Movements, logged) {
		if m.Exit == exit {
			paid += min(m.Amount, balance-paid)
		}
	}
	return paid, nil
}

func (t *teller) move(m chain.Movement) (err error) {
	number := t.supply.Movements
	if t.supply, err = t.supply.After(new(m.Entry(number))); err == nil {
		t.entries = append(t.entries, anchor.EscrowStep{Movement: &m, Number: number}.Entry())
	}
	return err
}

// DraftConfirmation confirms the movements among so many entries, which a quorum has saved. It returns nil if there is no new one.
func (a *Authority) DraftConfirmation(now chain.Time, saved uint64) *Change {
	escrow := a.log.Escrow()
	waiting := escrow.Between(escrow.Confirmed, escrow.Supply().Movements)
	count, _ := slices.BinarySearchFunc(waiting, saved, func(m anchor.HeldMovement, saved uint64) int { return cmp.Compare(m.Index, saved) })
	if count == 0 {
		return nil
	}
	return a.Draft(now, anchor.EscrowStep{Confirmed: escrow.Confirmed + uint64(count)}.Entry())
}
