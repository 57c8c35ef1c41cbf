package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
)

const (
	// mostUnsettled bounds the movements that a summary keeps, and so also how fast the log grows.
	mostUnsettled = 4096
	// Anyone may claim or force a withdrawal, so those stop sooner, and leave the rest to deposits.
	mostUnsettledClaims = 512
	// mostAhead keeps one wrong date from barring new deposits, once it is forgotten.
	mostAhead = 5 * time.Minute
)

// Escrow drafts the movements of money, and a closed chain's payouts. It keeps those that a summary forgets.
type Escrow struct {
	*drafter
	deposits  *deposits
	movements *movements
	payouts   Payouts
}

// An Instruction asks for a deposit, a claim or a forced withdrawal.
type Instruction struct {
	deposit chain.Movement
	exit    *chain.ExitProof
	balance uint64
	force   *force
}

// IsDeposit reports which.
func (i Instruction) IsDeposit() bool { return i.exit == nil && i.force == nil }

// IsLeftOpenBy reports that a closing lists the deposit as unsettled, so that only the payouts tell whether it was credited. The closing may be nil.
func (i Instruction) IsLeftOpenBy(closing *anchor.Closing) bool {
	return closing != nil && i.IsDeposit() && slices.Contains(closing.Movements, i.deposit)
}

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
	// Logged says that the refusal binds later copies only while the log keeps its entry.
	Logged bool
}

// DraftMovements judges instructions in order, and returns a nil change if none adds an entry.
func (es *Escrow) DraftMovements(now chain.Time, instructions []Instruction) (*Change, []Result) {
	escrow := es.log.Escrow()
	t := teller{
		log: es.log, escrow: escrow, now: now, supply: escrow.Supply(), outflow: escrow.Outflow,
		deposits: es.deposits, claimed: map[chain.Key]uint64{},
	}
	for _, m := range escrow.Between(escrow.Settled, t.supply.Movements) {
		if m.Kind == chain.MovementClaim || m.Kind == chain.MovementForced {
			t.unsettledClaims++
		}
	}
	results := make([]Result, len(instructions))
	for n, i := range instructions {
		switch r, closed := &results[n], t.mustBeOpen(); {
		case i.IsDeposit():
			*r = t.deposit(i.deposit)
		case closed != nil:
			r.Err = closed
		case i.force != nil:
			r.Claimed, r.Err = t.force(i.force)
		default:
			r.Claimed, r.Err = t.claim(i.exit, i.balance)
		}
	}
	if len(t.entries) == 0 {
		return nil, results
	}
	return es.Draft(now, t.entries...), results
}

// A teller is the escrow as the movements that are drafted so far would leave it.
type teller struct {
	log     *anchor.Log
	escrow  anchor.Escrow
	now     chain.Time
	entries []anchor.Entry
	moved   []chain.Movement

	supply  chain.Supply
	outflow anchor.Outflow
	// deposits has the outcomes in the log, and drafted those in the entries.
	deposits *deposits
	drafted  []outcome
	// claimed has the sum of the drafted claims on each exit.
	claimed         map[chain.Key]uint64
	unsettledClaims int
}

var errBacklog = &api.Error{Code: api.CodeOverloaded, Message: "too many movements of the escrow have yet to become final in the ledger", RetryAfterMS: 1000}

func (t *teller) mustBeOpen() error {
	switch {
	case t.escrow.Closing != nil:
		return anchor.ErrClosed
	case !t.log.Rules().Escrow && slices.ContainsFunc(t.log.Rulebook().Due(t.now), t.opensEscrow):
		return api.Refuse(api.CodeNotReady, "the change of rules that opens the escrow is about to begin")
	case !t.log.Rules().Escrow:
		return api.Refuse(api.CodeEscrowClosed, "the rule escrow is false on this chain, so the anchor takes no deposit or claim")
	case t.escrow.Settled == 0:
		return api.Refuse(api.CodeNotReady, "the escrow opens once a final batch has borne out its first balance, a few seconds after the rule begins")
	}
	return nil
}

// opensEscrow reports that a change which is due would open it now, together with all that must begin with it.
func (t *teller) opensEscrow(due *anchor.Enactment) bool {
	run, date := t.log.Rulebook().BeginsWith(due, t.now)
	return date <= t.now && t.log.Rulebook().OnceBegun(anchor.IDsOf(run)...).Escrow
}

// deposit looks the ID up first, so that any later refusal means that it has not been credited.
func (t *teller) deposit(m chain.Movement) Result {
	mark := anchor.MarkOf(m)
	switch known, err := t.find(mark); {
	case err != nil:
		return Result{Err: api.Refuse(api.CodeNotReady, "%v", err)}
	case known.Verdict == credited && known.Mark == mark:
		return Result{}
	case known.Verdict == credited:
		return Result{Err: api.Refuse(api.CodeDepositConflict, "the ID %q is that of a deposit with another address, amount, reference or date", m.ID)}
	case known.Verdict == refusedAsClosed:
		return refusedForGood(api.CodeEscrowClosed, "this deposit first came when the rule escrow was false")
	case known.Verdict == refusedAsBad:
		return refusedForGood(api.CodeBadDeposit, cmp.Or(t.faultOf(m), "when this deposit first came, it was dated too far ahead, or the supply had no room for it"))
	case t.deposits.mayBeUnseen(m, t.log):
		return Result{Err: api.Refuse(api.CodeDepositTooOld, "%q may have been credited or refused in a part of the log that the anchor has lost; only if your own records show that it is still owed, send it with a later date", m.ID)}
	}
	switch closed, _ := errors.AsType[*api.Error](t.mustBeOpen()); {
	case closed != nil && (closed.Temporary() || closed == anchor.ErrClosed):
		return Result{Err: closed}
	case closed != nil:
		return t.refuse(m, closed.Code, closed.Message)
	case t.faultOf(m) != "":
		return t.refuse(m, api.CodeBadDeposit, t.faultOf(m))
	case t.supply.Movements-t.escrow.Settled >= mostUnsettled:
		return Result{Err: errBacklog}
	}
	t.drafted = append(t.drafted, outcome{Mark: mark, Verdict: credited})
	return Result{Err: t.move(m)}
}

// find returns the deposit that was credited under a mark's ID, or else any refusal of its very terms.
func (t *teller) find(mark anchor.DepositMark) (found outcome, err error) {
	logged, err := t.deposits.listOf(mark)
	for _, o := range append(logged, t.drafted...) {
		if o.Mark.ID == mark.ID && o.Verdict == credited {
			return o, err
		} else if o.Mark == mark {
			found = o
		}
	}
	return found, err
}

// faultOf says why an open escrow can't take a deposit now, if it can't.
func (t *teller) faultOf(m chain.Movement) string {
	if m.Placed > t.now.Add(mostAhead).Seconds() {
		return fmt.Sprintf("it is placed in the Unix second %d, and the anchor's clock says %d", m.Placed, t.now.Seconds())
	}
	if _, err := t.supply.After(new(m.Entry(t.supply.Movements))); err != nil {
		return err.Error()
	}
	return ""
}

func (t *teller) refuse(m chain.Movement, code api.Code, why string) Result {
	if !t.log.Allows(release.Refusals) {
		return Result{Err: api.Refuse(api.CodeNotReady, "%s; no refusal is final until protocol %d is on, so a copy of this deposit may yet be credited", why, release.Refusals)}
	}
	t.entries = append(t.entries, anchor.DepositRefusal{Deposit: m, Code: code}.Entry())
	t.drafted = append(t.drafted, outcome{Mark: anchor.MarkOf(m), Verdict: verdictOf(code)})
	return refusedForGood(code, why)
}

func refusedForGood(code api.Code, why string) Result {
	return Result{Err: api.Refuse(code, "%s; no copy of it will ever be credited, so to try again, keep the ID and change its date", why), Logged: true}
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

// checkRecent refuses a proof unless its batch is anchored, and the log holds every movement that its ledger lacks.
func (t *teller) checkRecent(batch chain.BatchRef, proven chain.Supply) error {
	anchored, logged := t.log.Anchored(), t.escrow.Supply().Movements
	at, found := slices.BinarySearchFunc(anchored, batch.Seq, func(block chain.Header, seq uint64) int { return cmp.Compare(block.Tip.Seq, seq) })
	switch supply, held := t.escrow.SupplyAt(proven.Movements); {
	case !found || anchored[at].Tip != batch:
		return api.Refuse(api.CodeBadProof, "the proof's batch is not the tip of a recent anchored block; get a new proof")
	case !held || logged-supply.Movements > 4*mostUnsettled: // which bounds the search of those since
		return api.Refuse(api.CodeBadProof, "the proof's ledger has made %d movements, and the escrow %d; get a new proof", proven.Movements, logged)
	case supply != proven && (!proven.IsFolded() || supply.Total != proven.Total): // an earlier wallet can't pass on what a folded hash is made of
		return api.Refuse(api.CodeBadProof, "the proof's ledger has made other movements than the escrow")
	}
	return nil
}

// paidSince returns how much of a proven balance is paid, by claims that the proof's ledger had yet to make.
func (t *teller) paidSince(proof *chain.ExitProof, balance uint64) (uint64, error) {
	if err := t.checkRecent(proof.Batch.Ref(), proof.Supply); err != nil {
		return 0, err
	}
	exit := chain.ExitOf(proof.To)
	paid := min(t.claimed[exit], balance)
	for _, m := range t.escrow.Between(proof.Supply.Movements, t.escrow.Supply().Movements) {
		if m.Exit == exit {
			paid += min(m.Amount, balance-paid)
		}
	}
	return paid, nil
}

func (t *teller) move(m chain.Movement) (err error) {
	number := t.supply.Movements
	if t.supply, err = t.supply.After(new(m.Entry(number))); err == nil {
		t.entries, t.moved = append(t.entries, anchor.EscrowStep{Movement: &m, Number: number}.Entry()), append(t.moved, m)
	}
	return err
}

// DraftConfirmation confirms the movements among so many entries, which a quorum has saved. It returns nil if there is no new one.
func (es *Escrow) DraftConfirmation(now chain.Time, saved uint64) *Change {
	escrow := es.log.Escrow()
	waiting := escrow.Between(escrow.Confirmed, escrow.Supply().Movements)
	count, _ := slices.BinarySearchFunc(waiting, saved, func(m anchor.HeldMovement, saved uint64) int { return cmp.Compare(m.Index, saved) })
	if count == 0 {
		return nil
	}
	return es.Draft(now, anchor.EscrowStep{Confirmed: escrow.Confirmed + uint64(count)}.Entry())
}
