package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

const (
	// Silence needs both, since blocks come at any pace, and a proposer can date one ahead.
	silentBatches = 12
	silentTime    = 12 * time.Second
	// LeastAllowance is what a fork's pauses may take besides the time that its reset has left unused.
	LeastAllowance = silentTime
	// mostCharged is the most of the allowance that one batch uses, so that an outage does not spend it.
	mostCharged = 2500 * time.Millisecond
	// stillCharge is what a batch uses while the chain's time stands still, as it does after one that was dated ahead.
	stillCharge = time.Second
	// tipCharge is what a new tip uses. Only a new tip can bring payments that were signed after the reset.
	tipCharge = time.Second
	// Each entry that pays earns so much back, so a holder that keeps up 20,000 a second needs no allowance.
	earnedPerPayment = 50 * time.Microsecond
	// HoleWait is how long an order waits on protocol 8 for a missing orphan, which may hold an earlier one of its sender's.
	HoleWait = 5 * time.Minute
	// MostWaiting of WaitingRoom makes the next instalment begin after it, since a hostile old set can make any number of payments wait.
	MostWaiting = 1 << 18

	// arrearsNote has those of up to mostArrears forks, oldest first. Protocol 8 kept the newest few, whether or not they were open.
	arrearsNote   = 1
	mostArrears   = 20
	newestArrears = 8
	// arrearsLast is how long after an instalment all the payments of its fork have expired.
	arrearsLast = 70 * time.Minute
)

// WaitingRoom is what some items count for toward MostWaiting. Before returning holders, a transaction of any size counted as one.
// A node's memory must count alike, or it would fill before the instalments move on.
func WaitingRoom(items int, cost chain.Cost, resumes bool) int {
	if resumes {
		return cost.Room
	}
	return items
}

// Owed are the ledger's arrears, by rising fork.
type Owed []chain.Arrears

// Owed returns the state's arrears. It is safe for anyone.
func (s *State) Owed() Owed { return readOwed(s.Note(arrearsNote)) }

func readOwed(note []byte) Owed {
	if len(note) == 0 {
		return nil
	}
	owed := make(Owed, len(note)/binary.Size(chain.Arrears{}))
	must.Get(binary.Decode(note, binary.BigEndian, owed))
	return owed
}

func (o Owed) note() []byte { return must.Get(binary.Append(nil, binary.BigEndian, o)) }

// Of returns a fork's arrears, or nil.
func (o Owed) Of(fork chain.Fork) *chain.Arrears {
	if i := slices.IndexFunc(o, func(a chain.Arrears) bool { return a.Fork == fork }); i >= 0 {
		return &o[i]
	}
	return nil
}

// Pauses reports that no batch may hold payments but a replay's.
func (o Owed) Pauses() bool {
	return slices.ContainsFunc(o, func(a chain.Arrears) bool { return a.Pauses })
}

// PausesAfter reports that a later fork's orphans are still coming. Its results are the later word, so they go first.
func (o Owed) PausesAfter(fork chain.Fork) bool {
	return slices.ContainsFunc(o, func(a chain.Arrears) bool { return a.Pauses && a.Fork > fork })
}

// with returns the arrears after a replay's batch. Its own are left out if there is no room.
func (o Owed) with(head *chain.Replay) Owed {
	a := head.Arrears
	next := append(slices.DeleteFunc(slices.Clone(o), func(old chain.Arrears) bool { return old.Fork == a.Fork }), a)
	slices.SortFunc(next, func(a, b chain.Arrears) int { return cmp.Compare(a.Fork, b.Fork) })
	if !head.KeepsOpen {
		return next[max(len(next)-newestArrears, 0):]
	}
	if len(next) <= mostArrears {
		return next
	}
	spent := slices.IndexFunc(next, func(old chain.Arrears) bool {
		return old.Fork != a.Fork && (!old.OwesAny() || a.Last.Time.Sub(old.Last.Time) >= arrearsLast)
	})
	if spent < 0 {
		return o
	}
	return slices.Delete(next, spent, spent+1)
}

// Opened returns the arrears that an instalment works on, or says why it may not follow.
func (o Owed) Opened(in *chain.Instalment) (chain.Arrears, error) {
	a := *cmp.Or(o.Of(in.Fork), &chain.Arrears{Fork: in.Fork, Allowance: LeastAllowance})
	switch known := a.From > 0; {
	case !known && (!in.SetsTip() || in.Extends):
		return a, errors.New("its fork has no arrears")
	case !in.SetsTip():
		return a, nil
	case in.Extends && in.Tip.Seq <= a.Tip.Seq:
		return a, errors.New("its tip is no further on")
	case !in.Extends && a.Pauses:
		return a, errors.New("it would leave orphans that are still coming")
	case !in.Extends:
		a = chain.Arrears{Fork: a.Fork, From: in.From, Next: in.From, Window: in.From, Used: a.Used, Allowance: a.Allowance}
	}
	a.Tip, a.Forces = in.Tip, a.Used < in.Allowance
	if a.From == 0 || a.Tip.Seq < a.From || a.Tip.Seq-a.From >= chain.MostOrphans || a.Tip.Seq >= 1<<62 {
		return a, errors.New("it owes no orphan, or too many")
	}
	return a, nil
}

// Silent reports that no orphan has come for long enough to end a pause.
func Silent(a *chain.Arrears, now chain.Moment) bool {
	return now.Seq-a.Came.Seq >= silentBatches && now.Time.Sub(a.Came.Time) >= silentTime
}

// WaitsForHoles reports that the orders behind a missing orphan keep their sequence until their last call. Unless holders
// may return, that needs an orphan which has come within HoleWait, or comes with the instalment.
func WaitsForHoles(a *chain.Arrears, in *chain.Instalment, at chain.Time, resumes bool) bool {
	return resumes || in.Last >= a.Next || at.Sub(a.Came.Time) < HoleWait
}

// LeavesOut reports that an instalment passes a hole, as none has before. If pauses resume, each waits anew for the holes ahead of it.
func LeavesOut(a *chain.Arrears, in *chain.Instalment, resumes bool) bool {
	if resumes && a.Pauses {
		return in.First > a.FirstOwed(min(a.Passed, a.Window))
	}
	return in.First > a.FirstOwed(a.Passed)
}

// checkWindow refuses an instalment that passes a hole too soon.
func checkWindow(a *chain.Arrears, in *chain.Instalment, now chain.Moment, orphans []*Orphan, resumes bool) error {
	switch {
	case in.First < a.From || in.First > a.Tip.Seq+1 || in.Last > a.Tip.Seq:
		return errors.New("it reads beyond the arrears")
	case !slices.EqualFunc(a.Owed(in.First, in.Last), orphans, func(seq uint64, o *Orphan) bool { return seq == o.Seq }):
		return errors.New("it was given other orphans than it reads")
	case LeavesOut(a, in, resumes) && (in.SetsTip() || len(orphans) == 0 || !Silent(a, now)):
		return errors.New("it passes an orphan that may be coming")
	}
	return nil
}

// settle brings the arrears up to the end of an instalment's passes.
func (r *replay) settle(a *chain.Arrears, in *chain.Instalment, now chain.Moment) {
	before := *a
	r.charge(a, in, now)
	a.Settle(max(a.Next, r.readThrough+1), r.settled)
	goesOn, passes := (before.Pauses || in.SetsTip()) && r.entered > 0, LeavesOut(&before, in, r.resumes)
	came := in.SetsTip() || a.Next > before.Next || goesOn
	if r.resumes {
		// What lies behind a hole was here all through the silence, so it shows no holder. What fills a hole does.
		first := before.FirstOwed(a.From)
		fills := in.First <= first && first < a.Passed && (r.entered > 0 || a.Open != before.Open)
		came = (came || fills) && !passes
		if fills && a.FirstOwed(r.readThrough+1) >= a.Passed {
			a.Passed = 0
		}
	}
	if came {
		a.Came = now
	}
	if passes {
		a.Passed = max(a.Passed, in.First)
	}
	a.Window = in.First
	if r.resumes && before.Pauses && !came {
		a.Window = max(a.Window, before.Window) // or a liar could have the pause wait again for a hole that it has passed
	}
	if r.waiting > MostWaiting && a.FirstOwed(r.readThrough+1) <= a.Tip.Seq {
		a.Window, a.Passed = r.readThrough+1, max(a.Passed, r.readThrough+1)
	}
	holesAhead := r.resumes && (came || before.Pauses) && a.FirstOwed(a.Window) < a.Passed
	more := a.Next <= a.Tip.Seq || holesAhead || (goesOn && a.OwesAny())
	a.Pauses = more && a.Used < a.Allowance && !Silent(a, now)
}

// charge takes the time since the last instalment from the allowance, if that was in a pause.
func (r *replay) charge(a *chain.Arrears, in *chain.Instalment, now chain.Moment) {
	if a.Pauses {
		batches := time.Duration(now.Seq - a.Last.Seq)
		a.Used += cmp.Or(min(now.Time.Sub(a.Last.Time), batches*mostCharged), batches*stillCharge)
	}
	if in.SetsTip() {
		a.Used += tipCharge
	}
	a.Used, a.Allowance, a.Last = max(a.Used-time.Duration(r.paid)*earnedPerPayment, 0), in.Allowance, now
}
