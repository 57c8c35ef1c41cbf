package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/keys"
)

// MaxFlood bounds a drill's small registrations.
const MaxFlood = 100_000

// A Drill forces one reset under the load. Part 0 acts; the others need only After, and wait for the fork to rise.
type Drill struct {
	Token string
	// Members are the nodes, with their present stakes.
	Members []Member
	// Each member's view of the anchor lags by between 0 and MaxLag.
	MaxLag time.Duration
	// HoldAt is when proofs start to be lost, from the start of the load.
	HoldAt time.Duration
	// Blocks is the fewest to discard. Deadlines fall at the ends of epochs, so up to an epoch's worth more go.
	Blocks int
	// Changes are the registrations that miss their deadline. Nil means Reshuffle(Members).
	Changes []Member
	// Flood adds so many registrations of new keys with a stake of 1.
	Flood int
	// After is how long the load goes on after the deadline.
	After time.Duration
	// OnDeadline, if set, is called as the fork rises.
	OnDeadline func()
}

func (d *Drill) validate() error {
	switch {
	case d.Token == "":
		return errors.New("a drill needs the anchor operator's token")
	case d.MaxLag < 0 || d.HoldAt < 0 || d.After < 0 || d.Blocks < 0:
		return errors.New("a drill's times and blocks can't be negative")
	case d.Flood < 0 || d.Flood > MaxFlood:
		return fmt.Errorf("a flood holds 0 to %d registrations, not %d", MaxFlood, d.Flood)
	case len(d.changes())+d.Flood == 0:
		return errors.New("a drill needs something to register: the nodes' keys, or a flood")
	}
	return nil
}

func (d *Drill) changes() []Member {
	if d.Changes == nil {
		return Reshuffle(d.Members)
	}
	return d.Changes
}

// Reshuffle returns a change of membership. The first standby joins with the
// median stake, the last validator leaves, and every tenth gains or loses a tenth.
// Nobody leaves a set of four or fewer that nobody joins, since it could then bear no fault.
func Reshuffle(members []Member) (changes []Member) {
	validators := slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Stake == 0 })
	if len(validators) == 0 {
		return nil
	}
	if i := slices.IndexFunc(members, func(m Member) bool { return m.Stake == 0 }); i >= 0 {
		changes = append(changes, Member{members[i].Key, validators[len(validators)/2].Stake, members[i].Address})
	}
	if last := len(validators) - 1; last > 0 && (len(changes) > 0 || len(validators) > 4) {
		changes = append(changes, Member{validators[last].Key, 0, validators[last].Address})
		validators = validators[:last]
	}
	for i := 0; i < len(validators); i += 10 {
		m := validators[i]
		if i%20 == 0 {
			m.Stake += m.Stake / 10
		} else {
			m.Stake -= m.Stake / 10
		}
		changes = append(changes, m)
	}
	return changes
}

// Newcomers returns a change in which the standbys join, with so many percent of the new
// stake between them. At 100 the validators then leave.
func Newcomers(members []Member, percent int) (changes []Member) {
	var total chain.Stake
	var leaves []Member
	for _, m := range members {
		if total += m.Stake; m.Stake == 0 {
			changes = append(changes, m)
		} else if percent == 100 {
			leaves = append(leaves, Member{m.Key, 0, m.Address})
		}
	}
	if percent < 100 {
		total = total * chain.Stake(percent) / chain.Stake(100-percent)
	}
	for i := range changes {
		changes[i].Stake = total/chain.Stake(len(changes)) + 1
	}
	return append(changes, leaves...)
}

// Flood returns n keys with a stake of 1 and no address. No node runs behind
// them, so any that find room in the set count as validators that are down.
func Flood(seed uint64, n int) []Member {
	members := make([]Member, n)
	for i := range members {
		members[i] = Member{Key: keys.TestWallet(fmt.Sprint("flood-", seed), i), Stake: 1}
	}
	return members
}

// Lags spreads the members' views of the anchor evenly from 0 to most, in an order drawn from seed.
func Lags(seed uint64, members []Member, most time.Duration) map[chain.Key]time.Duration {
	lags := map[chain.Key]time.Duration{}
	for i, rank := range rand.New(rand.NewPCG(seed, 0)).Perm(len(members)) {
		lags[members[i].Key.Public()] = (most * time.Duration(rank) / time.Duration(max(len(members)-1, 1))).Round(time.Millisecond)
	}
	return lags
}

// drill returns when the sending should end.
func (r *run) drill(ctx context.Context) (err error) {
	d := r.Drill
	first, ok := r.awaitAnchor(ctx, func(remote.Status) bool { return true })
	faults := remote.Faults{Lag: Lags(r.Plan.Seed, d.Members, d.MaxLag)}
	acting := r.Plan.Part == 0
	if ok && acting {
		// Proofs must flow again however the drill ends. The lags stay, as part of the cluster under test.
		defer func() { err = cmp.Or(r.setFaults(ctx, faults), err) }()
		if err := r.provoke(ctx, faults); err != nil {
			return err
		}
	}
	_, ok = r.awaitAnchor(ctx, func(s remote.Status) bool {
		return s.Fork > first.Fork || s.Registrations.Posted > first.Registrations.Posted
	})
	if ok {
		r.tasks.Go(func() { r.storm(ctx) })
	}
	if _, ok = r.awaitAnchor(ctx, func(s remote.Status) bool { return s.Fork > first.Fork }); !ok {
		return nil
	}
	end := r.now() + d.After
	if acting {
		if err := r.setFaults(ctx, faults); err != nil {
			return err
		}
	}
	r.say("the deadline has passed: the anchor requires fork %d", first.Fork+1)
	if d.OnDeadline != nil {
		d.OnDeadline()
	}
	pause(ctx, end-r.now())
	return nil
}

func (r *run) setFaults(ctx context.Context, faults remote.Faults) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), quickCall)
	defer cancel()
	asked := r.now()
	if err := r.authority.SetFaults(ctx, r.Drill.Token, faults); err != nil {
		return fmt.Errorf("set the anchor's faults: %w", err)
	}
	r.with(func() {
		if hold := r.record.ProofsHeld; faults.HoldProofs {
			now := r.now()
			r.record.ProofsHeld = &Hold{now, now}
		} else if hold != nil && hold.To == hold.From {
			hold.To = asked
		}
	})
	return nil
}

// provoke sets the lags, holds the proofs, and posts the registrations that will be overdue.
func (r *run) provoke(ctx context.Context, faults remote.Faults) error {
	d := r.Drill
	if err := r.setFaults(ctx, faults); err != nil {
		return err
	}
	registrations, err := signRegistrations(ctx, r.authority, r.record.ChainID,
		slices.Concat(d.changes(), Flood(r.Plan.Seed, d.Flood)))
	if err != nil || !pause(ctx, d.HoldAt-r.now()) {
		return err
	}
	faults.HoldProofs = true
	if err := r.setFaults(ctx, faults); err != nil {
		return err
	}
	r.say("proofs are held: no block becomes final")
	status, ok := r.awaitAnchor(ctx, func(s remote.Status) bool { return r.ripe(s, len(registrations)) })
	if !ok {
		return nil
	}
	if err := postRegistrations(ctx, r.authority, d.Token, registrations); err != nil {
		return err
	}
	r.say("%d registrations are posted; their deadline is in %.0fs", len(registrations),
		(status.EpochEnds.Sub(status.Time) + r.epoch()).Seconds())
	return nil
}

// ripe reports whether registrations posted now would all land in this epoch,
// and be overdue only after enough blocks.
func (r *run) ripe(s remote.Status, registrations int) bool {
	epoch, left := r.epoch(), s.EpochEnds.Sub(s.Time)
	if epoch == 0 || left < min(epoch/2, time.Second+time.Duration(registrations)*time.Millisecond) {
		return false
	}
	// The pace is that of the last few blocks. One block is taken off for the one in flight at the deadline.
	var depth, pace float64
	r.with(func() {
		depth = float64(r.height) - float64(s.Checkpoint.Height) - 1
		if recent := r.record.Blocks[max(len(r.record.Blocks)-20, 0):]; len(recent) > 2 {
			pace = float64(len(recent)-1) / (recent[len(recent)-1].Known - recent[0].Known).Seconds()
		}
	})
	return depth+0.97*pace*(left+epoch).Seconds() >= float64(r.Drill.Blocks)
}

// epoch returns the length of the latest epoch in the anchor's log, or 0 before that has been read.
func (r *run) epoch() (length time.Duration) {
	r.with(func() {
		for _, entry := range slices.Backward(r.record.Anchor) {
			if entry.Epoch != nil {
				length = entry.Epoch.Ends.Sub(entry.Time)
				return
			}
		}
	})
	return length
}
