package service

import (
	"cmp"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
)

// A View is what readers may see. It never changes, and is safe for concurrent use.
type View struct {
	standing
	cfg *Config
	// key signs for the log.
	key chain.Signer
	// log is frozen. Its sets are not to be asked for, since that writes to a cache.
	log     *anchor.Log
	notices []*authority.Pending
	// gate is called round each read of the disk.
	gate func(read func() error) error
}

// standing is all that tells one View from the next.
type standing struct {
	// Leads says that this member leads. Only then do Waiting and Stalled give the whole cause.
	Leads bool
	Stage Stage
	// Waiting says why the group signs nothing, and Stalled why it logs no proof.
	Waiting, Stalled string
	// Revoked says that the operator's token in this member's home has been replaced.
	Revoked bool
	Faults  *remote.Faults
	Counts  Counts

	whole, agreed anchor.Prefix
	roll          chain.Hash
	shelf         *authority.Shelf
	summary       *anchor.Summary
	// pending and newest are the first and last of the notices that are out.
	pending, newest *authority.Pending
	countsCommits   bool
	lostBefore      uint64
	aloneOn         anchor.Prefix
	wantsLead       bool
	lostReset       *anchor.KeptReset
	lostClosing     *anchor.Entry
	reach           Reach
	othersReach     uint64
	calendar        calendar
	moves           *remote.Moves
}

// View returns the same one as before unless something has changed.
func (s *Service) View() *View {
	a, log := s.authority, s.authority.Log()
	now := standing{
		Leads: s.turn != nil, Stage: s.state.Stage, Waiting: s.waiting(), Stalled: cmp.Or(s.stalled(), s.stuck()), Revoked: s.seating.token().RevokedBy(log),
		Faults: s.faults(), Counts: s.counts, whole: log.Whole(), agreed: a.Agreed().Log, roll: s.state.Roll,
		shelf: a.Shelf(), summary: a.Summary(), pending: a.Proofs.Pending(), lostBefore: a.LostBefore(), aloneOn: s.word.on,
		wantsLead: s.state.Stage == Calling && s.word.on.Len > a.Agreed().Log.Len && a.IsKnownToHold(s.word.on),
		reach:     s.notes.reach, othersReach: s.notes.othersReach, calendar: s.clock.calendar, countsCommits: a.CountsCommits(),
	}
	now.lostReset, now.lostClosing = s.notes.told()
	if s.turn != nil {
		now.moves = s.turn.moves.list
	}
	notices := a.Proofs.Notices()
	if len(notices) > 0 {
		now.newest = notices[len(notices)-1]
	}
	if s.view == nil || s.view.standing != now {
		s.Signers() // nearly every wallet asks for this set, and the copy takes the cache along
		s.view = &View{standing: now, cfg: &s.cfg, key: a.Key(), log: log.Frozen(), notices: notices, gate: func(read func() error) error { return read() }}
	}
	return s.view
}

// Through returns a copy whose reads of the disk go through a gate, which may refuse them.
func (v View) Through(gate func(read func() error) error) *View {
	v.gate = gate
	return &v
}

// Log returns the log, frozen.
func (v *View) Log() *anchor.Log { return v.log }

// Roll names the newest roll call.
func (v *View) Roll() chain.Hash { return v.roll }

// Shelf returns the log's files.
func (v *View) Shelf() *authority.Shelf { return v.shelf }

// Now returns the date by the anchor's steady clock.
func (v *View) Now() time.Time { return v.calendar.date() }

// Condition is what this member tells the others, but for any damage.
func (v *View) Condition() group.Condition {
	return group.Condition{
		Date: chain.TimeOf(v.Now()), LostBefore: v.lostBefore, AloneOn: v.aloneOn, WantsLead: v.wantsLead,
		LostReset: v.lostReset, LostClosing: v.lostClosing, Reach: v.reach.Entries, OthersReach: v.othersReach,
	}
}

// Reach returns this machine's, or the zero value.
func (v *View) Reach() Reach { return v.reach }

// ClockLead returns how far the machine's clock has been set ahead of that.
func (v *View) ClockLead() time.Duration { return v.calendar.lead() }

// MustSign refuses a call that only a leader whose roll call has ended may answer.
func (v *View) MustSign() error {
	if !v.Leads {
		return ErrNotLeading
	}
	return refusalWhile(v.Waiting)
}

// MustBeCurrent is MustSign for an answer that says what is not final.
func (v *View) MustBeCurrent() error { return cmp.Or(v.MustSign(), refusalBehind(v.pending)) }

// Continues reports that what was checked against an earlier view still holds: this member still leads, under the same
// roll call, and has dropped no entry.
func (v *View) Continues(earlier *View) bool {
	return v.Leads && v.roll == earlier.roll && v.shelf == earlier.shelf
}

// Holds reports that any member may answer for so many entries. One that is in no group, or whose group has not
// ended its roll call, may hold entries that the chain has gone on without.
func (v *View) Holds(entries uint64) bool {
	return v.Stage.Signs() && v.whole == v.agreed && entries <= v.whole.Len
}

// Status describes the log.
func (v *View) Status() remote.Status {
	status := describe(v.log, chain.TimeOf(v.Now()))
	status.Key, status.HoldProofs, status.TokenRevoked = v.log.Keys().Current(), v.Faults.HoldProofs, v.Revoked
	status.FirstKey, status.Handovers = v.log.Keys().First, v.log.Keys().Handovers
	status.Waiting, status.Stalled = v.Waiting, v.Stalled
	return status
}

// Head answers a challenge. The view must be from after a call of Fresh that followed the challenge.
func (v *View) Head(challenge chain.Hash) (anchor.Head, error) {
	if err := v.MustSign(); err != nil {
		return anchor.Head{}, err
	}
	return v.log.SignHead(v.key, challenge), nil
}

// Terms is Head for a wallet, which has read so many entries.
func (v *View) Terms(challenge chain.Hash, cursor, since uint64) (*anchor.Terms, error) {
	if err := v.MustBeCurrent(); err != nil {
		return nil, err
	}
	terms := v.log.Frozen().Terms(cursor) // a copy, since anyone may ask for the set at any cursor
	since = min(since, v.log.Len())
	hash, err := v.hashAt(since)
	if err != nil {
		return nil, goneIfDamaged(err) // a wallet goes on from gone as a new one does
	}
	terms.Challenge, terms.Since = challenge, anchor.Prefix{Len: since, Hash: hash}
	terms.Signature = v.key.Sign(terms.Digest(v.log.ChainID()))
	return terms, nil
}
