package replay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
)

const (
	// mostWindows of one line are tried in a turn.
	mostWindows = 16
	// revisitAfter is how long orphans that there was no room for wait to be read again.
	revisitAfter = 15 * time.Second
	// A proposer asks for more allowance only once so little is left, since voters may differ on it.
	lowAllowance = 8 * time.Second
	// newsApart is how many batches come between instalments with news once the allowance is spent. A later one covers the earlier ones.
	newsApart = 10
	// laterForkWait is well within a silence.
	laterForkWait = 8 * time.Second
	// largestPlain is for a batch that must cross the links. A holder, which reads far faster than it can send, takes a quarter.
	largestPlain = 1 << 15
)

// A Try is an instalment that a proposer builds, and proposes if it brings the replay further.
type Try struct {
	chain.Instalment
	Orphans []*ledger.Orphan
	// Certificate is for one that sets a tip.
	Certificate *chain.Certificate
	// Anyway has it proposed even if it does not.
	Anyway bool
	// Plain is the most payments in an ordinary batch that is to be built instead, and Whole says that it lacks no orphan.
	Plain int
	Whole bool
}

// A Round is where a proposer stands.
type Round struct {
	// Due says that the time for a fresh batch has come.
	Due bool
	// Failed counts the rounds of this height that have failed with their proposers there.
	Failed int
	// Bytes is how many the disk can take at once, or 0 for any number.
	Bytes int
}

// A Turn chooses a proposer's instalments.
type Turn struct {
	*Voter
	// tries are for a version and a round.
	tries []Try
	asOf  int
	round Round
	// vain came to nothing after the batch vainAt. Until restUntil, only tries that read new orphans are made.
	vain      []chain.Instalment
	vainAt    chain.BatchRef
	restUntil chain.Time
	// wary says that voters have let a new tip of this node's fail, so the next waits for their reports.
	wary bool
	// awaitedAt is when a try was first put off for a later fork's orphans.
	awaitedAt chain.Time
	// cameAt is when a plain replay last had a new orphan to go on with, which was came.
	cameAt chain.Time
	came   *parted
}

// Tries returns what to try after the head, best first. In a pause that is due, the last never fails.
func (t *Turn) Tries(round Round) []Try {
	if t.in.Ledger == nil || t.view.Fork == 0 || t.ledger.Tip != t.view.Head.Tip {
		return nil
	}
	if t.asOf != t.version || t.round != round {
		t.asOf, t.round, t.tries = t.version, round, t.choose(round)
		t.tries = slices.DeleteFunc(t.tries, func(try Try) bool {
			return (!try.Anyway || try.SetsTip()) && t.vainAt == t.ledger.Tip && slices.Contains(t.vain, try.Instalment)
		})
	}
	return t.tries
}

// Vain says that some tries came to nothing after a batch.
func (t *Turn) Vain(parent chain.BatchRef, tries []Try) {
	if t.vainAt != parent {
		t.vain, t.vainAt = nil, parent
	}
	payments := 0
	for _, try := range tries {
		t.vain = append(t.vain, try.Instalment)
		for _, o := range try.Orphans {
			payments += o.Cost().Room
		}
	}
	t.restUntil, t.version = t.view.Now.Add(time.Duration(payments)*restPerPayment), t.version+1
}

// Failed says that this node's own instalment was not committed.
func (t *Turn) Failed(in *chain.Instalment) { t.wary = t.wary || in.SetsTip() }

func (t *Turn) choose(round Round) (tries []Try) {
	pauses := t.ledger.Owed.Pauses()
	if !t.unsure && !t.view.Carrying() {
		for _, l := range t.byFork() {
			its := t.triesOf(l, round)
			if len(its) > 0 && t.awaitsLaterFork(l.fork) {
				its = withoutReading(its)
			}
			tries = append(tries, its...)
		}
	}
	if !pauses && !t.hasPlace(round) {
		tries = slices.DeleteFunc(tries, func(try Try) bool { return !t.beginsPause(&try) })
	}
	tries = slices.DeleteFunc(tries, t.newsTooSoon)
	if pauses && round.Due {
		tries = append(tries, t.wait(round))
	}
	return tries
}

// awaitsLaterFork gives a later fork's orphans some time to come, since they may have the same payments with other results.
// It never lets this fork's own pause fall silent.
func (t *Turn) awaitsLaterFork(fork chain.Fork) bool {
	if t.ledger.Owed.PausesAfter(fork) {
		return true
	}
	coming := func(l *line) bool {
		return l.fork > fork && t.ledger.Owed.Of(l.fork) == nil && slices.ContainsFunc(l.batches, func(b *parted) bool { return !b.settled })
	}
	if t.in.Plain || !slices.ContainsFunc(t.lines, coming) {
		return false
	}
	t.awaitedAt = cmp.Or(t.awaitedAt, t.view.Now)
	since := t.awaitedAt
	if a := t.ledger.Owed.Of(fork); a != nil && a.Pauses {
		since = min(since, a.Came.Time)
	}
	return t.view.Now.Sub(since) < laterForkWait
}

// withoutReading keeps the tries that begin a pause, so that no rival enters meanwhile.
func withoutReading(tries []Try) (kept []Try) {
	for _, try := range tries {
		if try.SetsTip() && try.Anyway {
			try.Last, try.Orphans = 0, nil
			kept = append(kept, try)
		}
	}
	return kept
}

// byFork puts the newest fork first, since its receipts are the later word. Of a fork's lines, those that can
// be traced to the chain come first, and a tip that may extend the arrears goes ahead of them.
func (t *Turn) byFork() []*line {
	place := func(l *line) int {
		switch {
		case t.arrearsOf(l) != nil:
			return 1
		case l.whole && (t.ledger.Owed.Of(l.fork) == nil || t.extends(l)):
			return 0
		}
		return 2
	}
	return slices.SortedStableFunc(slices.Values(t.lines), func(a, b *line) int {
		return cmp.Or(cmp.Compare(b.fork, a.fork), place(a)-place(b))
	})
}

func (t *Turn) extends(l *line) bool {
	a := t.ledger.Owed.Of(l.fork)
	return a != nil && a.Tip != l.tip && l.has(a.Tip)
}

// hasPlace reports that an instalment outside a pause would take no turn from other payments.
func (t *Turn) hasPlace(round Round) bool {
	next, between := t.ledger.Tip.Seq+1, uint64(1)
	if t.in.Plain {
		tip, _ := t.view.Batches.Find(t.ledger.Tip.ID)
		return next%2 == 0 || tip.Header.Count == 0
	}
	if round.Due {
		between = 2 // or instalments and movements could take all the turns between them
	}
	return round.Failed == 0 && !slices.ContainsFunc(t.ledger.Owed, func(a chain.Arrears) bool { return a.Last.Seq+between >= next })
}

// newsTooSoon keeps an old set that shows or sends one more orphan each round from taking every third turn for ever.
func (t *Turn) newsTooSoon(try Try) bool {
	a := t.ledger.Owed.Of(try.Fork)
	return a != nil && (try.SetsTip() || try.Last >= a.Next) && a.Used >= max(a.Allowance, try.Allowance) && t.ledger.Tip.Seq < a.Came.Seq+newsApart
}

func (t *Turn) beginsPause(try *Try) bool {
	a := t.ledger.Owed.Of(try.Fork)
	return try.SetsTip() && (a == nil || (try.Extends && a.Used < try.Allowance))
}

// wait returns the instalment that reads nothing, and so lets the newest pause run out.
func (t *Turn) wait(round Round) Try {
	for _, a := range slices.Backward(t.ledger.Owed) {
		if a.Pauses {
			in := chain.Instalment{Fork: a.Fork, First: min(max(a.Window, a.From), a.FirstOwed(a.Passed)), Allowance: t.allowanceFor(a.Fork, round)}
			return Try{Instalment: in, Anyway: true}
		}
	}
	return Try{}
}

// allowanceFor leaves the ledger's figure alone after a failed round, since every voter takes that.
func (t *Turn) allowanceFor(fork chain.Fork, round Round) time.Duration {
	a, own := cmp.Or(t.ledger.Owed.Of(fork), &chain.Arrears{Allowance: ledger.LeastAllowance}), t.allowance(fork)
	if round.Failed == 0 && (a.Allowance > own+allowanceSlack || (a.Allowance < own && a.Allowance-a.Used < lowAllowance)) {
		return own
	}
	return a.Allowance
}

func (t *Turn) triesOf(l *line, round Round) []Try {
	if t.in.Plain {
		return t.plainTries(l, round)
	}
	in := chain.Instalment{Fork: l.fork, Allowance: t.allowanceFor(l.fork, round)}
	a := t.arrearsOf(l)
	if a == nil {
		return t.naming(l, in, round)
	}
	// Orphans from before the voters' history are taken for carried until somebody offers them.
	if before := l.batches[:len(l.batches)-len(l.from(a.From))]; slices.ContainsFunc(before, func(b *parted) bool { return b.open != nil && b.reviewed }) {
		return append(t.naming(l, in, round), t.windows(l, a, in, round)...)
	}
	return t.windows(l, a, in, round)
}

// naming returns the try that makes a line's tip that of the arrears, if there is one.
func (t *Turn) naming(l *line, in chain.Instalment, round Round) []Try {
	before, after := t.ledger.Owed.Of(l.fork), uint64(0)
	switch in.Tip, in.Extends = l.tip, t.extends(l); {
	case in.Extends:
		after = before.Tip.Seq + 1
	case before == nil && l.first() > t.in.Oldest:
		in.From = l.earliest() // so that voters need have read nothing
	default:
		in.From = t.firstUnsettled(l)
	}
	isOpen := func(b *parted) bool {
		return b.open != nil && b.reviewed || (in.Extends && before.Pauses && (b.isInHand() || len(serving(servers(t.roster), b)) > 0))
	}
	a, err := t.ledger.Owed.Opened(&in)
	if err != nil || l.cert == nil || !slices.ContainsFunc(l.from(after), isOpen) {
		return nil
	}
	if (t.wary || round.Failed > 1) && t.readByQuorum(l, 0) == 0 {
		return nil
	}
	in.First = a.FirstOwed(a.Window)
	try := t.window(l, &a, in, round)
	try.Certificate, try.Anyway = l.cert, before == nil || in.Extends
	return []Try{try}
}

// windows returns a try for each run of owed orphans that is in memory.
func (t *Turn) windows(l *line, a *chain.Arrears, in chain.Instalment, round Round) (tries []Try) {
	now := chain.Moment{Seq: t.ledger.Tip.Seq + 1, Time: t.view.Now}
	owed, evicted := a.Owed(a.From, a.Tip.Seq), false
	for i, seq := range owed {
		if b := l.at(seq); b != nil {
			evicted = evicted || (b.evicted && seq < a.Window)
		}
		begins := i == 0 || !l.isRead(owed[i-1]) || (owed[i-1] < a.Window && seq >= a.Window)
		in.First = seq
		if !begins || !l.isRead(seq) || len(tries) == mostWindows || (ledger.LeavesOut(a, &in, t.in.Resumes) && !ledger.Silent(a, now)) || t.passesWhatIsHere(l, a, &in, now.Time) {
			continue
		}
		if try := t.window(l, a, in, round); try.Last > 0 && (t.view.Now >= t.restUntil || try.Last >= a.Next) {
			tries = append(tries, try)
		}
	}
	in.First = a.FirstOwed(a.From)
	if evicted && now.Time.Sub(a.Last.Time) >= revisitAfter {
		tries = append(tries, Try{Instalment: in, Anyway: true})
	}
	return tries
}

// window reads on from an instalment's first orphan, as far as a quorum has, and one batch's worth of new ones at most.
func (t *Turn) window(l *line, a *chain.Arrears, in chain.Instalment, round Round) Try {
	if round.Failed > 1 {
		return Try{Instalment: in}
	}
	room := min(largestBatch, chain.ReplayLimit(t.ledger.Book.Rules().MaxBatch)) >> (2 * round.Failed)
	bytes := cmp.Or(round.Bytes, math.MaxInt) >> (2 * round.Failed)
	var seqs []uint64
	reach := uint64(0)
	for _, seq := range a.Owed(in.First, a.Tip.Seq) {
		if seq > reach {
			reach = t.readByQuorum(l, seq)
		}
		if min(room, bytes) <= 0 || seq > reach || !l.isRead(seq) {
			break
		}
		if b := l.at(seq); b != nil && b.open != nil && seq >= a.Next {
			cost := b.open.Cost()
			if room, bytes = room-cost.Room, bytes-cost.Bytes; min(room, bytes) < 0 && len(seqs) > 0 && in.Last >= a.Next {
				break
			}
		}
		seqs, in.Last = append(seqs, seq), seq
	}
	return Try{Instalment: in, Orphans: t.orphansOf(l, seqs)}
}

// readByQuorum returns how far a quorum has read a line with no gap from an orphan on, or 0. From 0 on, any reading counts.
func (t *Turn) readByQuorum(l *line, seq uint64) uint64 {
	type reader struct {
		reach uint64
		stake chain.Stake
	}
	set := t.view.Voters()
	var readers []reader
	for _, v := range set.Members() {
		if v.Key == t.view.Self {
			readers = append(readers, reader{l.tip.Seq, v.Stake})
		} else if p := t.roster.Get(v.Key); p != nil && t.roster.Lately(p) {
			for _, r := range p.Read {
				if r.Tip == l.tip.ID && (seq == 0 || r.From <= seq) && seq <= r.To {
					readers = append(readers, reader{r.To, v.Stake})
					break
				}
			}
		}
	}
	slices.SortStableFunc(readers, func(a, b reader) int { return cmp.Compare(b.reach, a.reach) })
	var stake chain.Stake
	for _, r := range readers {
		if stake += r.stake; set.IsQuorum(stake) {
			return r.reach
		}
	}
	return 0
}

// plainTries keeps no arrears, so each proposer goes by its own wait for a hole.
func (t *Turn) plainTries(l *line, round Round) []Try {
	unsettled := l.from(t.firstUnsettled(l))
	if len(unsettled) == 0 {
		return nil
	}
	if unsettled[0] != t.came {
		t.came, t.cameAt = unsettled[0], t.view.Now
	}
	passes := t.view.Now.Sub(t.cameAt) >= ledger.HoleWait
	try := Try{Instalment: chain.Instalment{Fork: l.fork, Tip: l.tip}, Plain: max(largestPlain>>(2*round.Failed), 1), Whole: l.whole}
	if unsettled[0].stored {
		try.Plain = max(try.Plain/4, 1)
	}
	var seqs []uint64
	for _, b := range unsettled {
		try.Whole = try.Whole && b.isRead()
		if !try.Whole && !passes {
			break
		}
		if b.open != nil {
			seqs, try.Last = append(seqs, b.header.Seq), b.header.Seq
		}
	}
	if len(seqs) == 0 || t.view.Now < t.restUntil {
		return nil
	}
	try.Orphans = t.orphansOf(l, seqs)
	return []Try{try}
}
