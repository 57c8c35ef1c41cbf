package service

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
)

const (
	// confirmPatience is how long a caller waits for a quorum to save its movement.
	confirmPatience = 10 * time.Second
	// mostInstructed are judged together, which is too few to hold up an epoch for long.
	mostInstructed = 256
)

var (
	errUnconfirmed = retrySoon("no quorum of validators has saved the escrow's newest movements yet; send the same call again, which moves nothing twice")
	errLeftOpen    = api.Refuse(api.CodeChainClosed, "the chain closed before this deposit was settled; once anyone has claimed, the list of payouts pays it back unless it was credited, so don't pay it back yourself")
	errAlone       = api.Refuse(api.CodeNotReady, "the anchor signs alone, so its log may lack movements of the escrow; it takes none until a quorum is in touch")
)

// An instructed call waits first for the next command, and then until the supply that it saw is confirmed.
type instructed struct {
	authority.Instruction
	done func(api.Claimed, error)

	result authority.Result
	saw    chain.Supply
	since  time.Time
	// grounds is the log that a quorum must save before a logged refusal is told.
	grounds anchor.Head
}

// instructions are a turn's calls, in each of those two waits.
type instructions struct{ queued, unconfirmed []*instructed }

func refuseAll(calls []*instructed, err error) {
	for _, c := range calls {
		c.done(api.Claimed{}, err)
	}
}

// Instruct makes a deposit for the operator, or a claim or a forced withdrawal for anyone. It succeeds only once no restore can undo that.
// After a temporary refusal the movement may yet be made, and the call may be repeated.
func (d *Desk) Instruct(i authority.Instruction, done func(api.Claimed, error)) {
	if err := d.mayInstruct(i); err != nil {
		done(api.Claimed{}, err)
		return
	}
	calls := &d.turn.instructions
	calls.queued = append(calls.queued, &instructed{Instruction: i, done: done})
	var taken []*instructed
	refuse := func(err error) { refuseAll(taken, err) }
	d.submit(refuse, func() (*command, step) {
		var all []authority.Instruction
		for ; len(calls.queued) > 0 && len(taken) < mostInstructed; calls.queued = calls.queued[1:] {
			c := calls.queued[0]
			if err := d.mayInstruct(c.Instruction); err != nil {
				c.done(api.Claimed{}, err)
			} else {
				taken, all = append(taken, c), append(all, c.Instruction)
			}
		}
		if len(taken) == 0 {
			return nil, nil
		}
		change, results := d.authority.Escrow.DraftMovements(d.now(), all)
		if change == nil {
			saw := d.authority.Log().Escrow().Supply()
			return d.onceFresh(refuse, func() { d.awaitConfirmation(taken, results, saw) })
		}
		return commandFor(change), last(func() { d.awaitConfirmation(taken, results, d.authority.Log().Escrow().Supply()) })
	})
}

func (d *Desk) mayInstruct(i authority.Instruction) error {
	switch {
	case d.turn != nil && d.state.Stage == Alone && !d.isClosed():
		return errAlone
	case i.IsDeposit():
		return cmp.Or(d.mustTakeToken(), d.checkClock())
	}
	return cmp.Or(d.mustSign(), refusalBehind(d.authority.Proofs.Pending()), d.checkClock())
}

// awaitConfirmation holds a lasting refusal too, since a restore could lose its grounds.
func (d *Desk) awaitConfirmation(calls []*instructed, results []authority.Result, saw chain.Supply) {
	for i, c := range calls {
		if refusal, refused := errors.AsType[*api.Error](results[i].Err); refused && refusal.Temporary() {
			c.done(api.Claimed{}, refusal)
			continue
		}
		c.result, c.saw, c.since = results[i], saw, d.clock.Steady()
		c.grounds = anchor.Head{Len: d.authority.Log().Len(), Hash: d.authority.Log().Hash()}
		d.turn.instructions.unconfirmed = append(d.turn.instructions.unconfirmed, c)
	}
	d.tellConfirmed()
}

// tellConfirmed compares the supplies, since a roll call may have replaced the end of the log meanwhile.
func (s *Service) tellConfirmed() {
	calls, escrow := &s.turn.instructions, s.authority.Log().Escrow()
	calls.unconfirmed = slices.DeleteFunc(calls.unconfirmed, func(c *instructed) bool {
		switch logged, _ := escrow.SupplyAt(c.saw.Movements); {
		case c.IsLeftOpenBy(escrow.Closing):
			c.done(api.Claimed{}, errLeftOpen)
		case logged == c.saw && escrow.Confirmed >= c.saw.Movements && (!c.result.Logged || s.isSaved(c.grounds)):
			c.done(c.result.Claimed, c.result.Err)
		case s.clock.since(c.since) > confirmPatience:
			c.done(api.Claimed{}, errUnconfirmed)
		default:
			return false
		}
		return true
	})
}

func (s *Service) isSaved(head anchor.Head) bool {
	return s.savedByQuorum() >= head.Len && s.authority.Log().Agrees(head) == nil
}

func (s *Service) draftConfirmation() *authority.Change {
	if escrow := s.authority.Log().Escrow(); escrow.Confirmed == escrow.Supply().Movements {
		return nil
	}
	return s.authority.Escrow.DraftConfirmation(s.now(), s.savedByQuorum())
}

// Escrow returns the escrow's books. It must follow Fresh.
func (d *Desk) Escrow() (api.Escrow, error) {
	log := d.authority.Log()
	escrow, rules := log.Escrow(), log.Rules()
	// A restore may have lost the entry that confirmed a movement from before the last start, and the books must not go back.
	if waiting := escrow.Between(escrow.Confirmed, escrow.Confirmed+1); len(waiting) > 0 && log.HasStartedSince(waiting[0].Index) {
		return api.Escrow{}, errUnconfirmed
	}
	deposited, claimed := escrow.Totals()
	confirmed, _ := escrow.SupplyAt(escrow.Confirmed)
	return api.Escrow{
		On: rules.Escrow && escrow.Settled > 0 && !d.isClosed(), Supply: confirmed, Opening: escrow.Opening * min(escrow.Confirmed, 1), Deposited: deposited.String(), Claimed: claimed.String(),
		Unconfirmed: escrow.Supply().Movements - escrow.Confirmed, Settled: escrow.Settled, Floor: escrow.IDs.Floor,
		MaxOutflow: rules.MaxOutflow, OutflowRoom: escrow.Outflow.Room(rules.MaxOutflow, d.now()),
		Standstill: log.Standstill(), Closed: log.Closed(), PaidOut: d.authority.Escrow.Payouts().Sum(),
	}, d.mustSign()
}

// Movements lists up to limit confirmed ones, from a number on. It must follow Fresh.
func (d *Desk) Movements(from, limit uint64) (api.Movements, error) {
	escrow := d.authority.Log().Escrow()
	before, held := escrow.SupplyAt(from)
	switch err := d.mustSign(); {
	case err != nil:
		return api.Movements{}, err
	case from > escrow.Confirmed && held:
		return api.Movements{}, errUnconfirmed
	case from > escrow.Confirmed:
		return api.Movements{}, api.Refuse(api.CodeNotFound, "only %d movements are confirmed, numbered from 0", escrow.Confirmed)
	case !held:
		page, err := d.authority.Escrow.OldMovements(from, min(limit, escrow.Confirmed-from))
		if errors.Is(err, authority.ErrLost) {
			return page, api.Refuse(api.CodeGone, "movement %d was in a gap of the log, so it is at most in /v1/log", from)
		} else if err != nil {
			return page, api.Refuse(api.CodeInternal, "%v", err)
		}
		return page, nil
	}
	page := api.Movements{Before: before, Movements: []api.Movement{}}
	for i, m := range escrow.Between(from, from+min(limit, escrow.Confirmed-from)) {
		page.Movements = append(page.Movements, api.Movement{Number: from + uint64(i), Movement: m.Movement, Time: m.Time, Balance: m.After.Total})
	}
	return page, nil
}
