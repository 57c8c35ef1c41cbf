// Package registrations owns which registrations a block may include, and which it must.
//
// A block changes the set from the next height on, and once it is anchored no reset undoes that.
// So a registration waits while the set that it brings has no live quorum, but never into the last
// half epoch before its deadline. Proposers and voters follow the same rule, each by its own view.
//
// It reads the anchor's log and a View of the chain, changes neither, and returns a cursor or a verdict.
package registrations

import (
	"slices"
	"sort"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// longSeen is longer than an honest proposer's view of the anchor lags.
	longSeen = 5 * time.Second
	// Liars can make a voter and a proposer disagree on what a quorum has read and on
	// who is live, so only the first rounds insist that registrations be included.
	insistRounds = 3
	// Each new cursor draws the proposers again, so one that moved at every height would
	// let a proposer pick its successors. It rests this many blocks, or an eighth of an epoch.
	restBlocks = 16
)

// Anchor is the part of the anchor's log that a Gate reads.
type Anchor interface {
	Registrations() uint64
	Deadline(seq uint64) chain.Time
	DueEpoch(seq uint64) uint64
	Epochs() uint64
	SetAt(cursor uint64) *chain.Set
}

// A View is what one node sees at the height after Head.
type View struct {
	Now  chain.Time
	Head chain.Header
	// Read returns how many registrations a quorum has read. It is at most this node's own count.
	Read func() uint64
	// Live reports whether a validator could vote on the next blocks.
	Live func(chain.Key) bool
	// Running reports that a key's node has lately been heard, and MaySign that it is free to sign, as far as it has read.
	Running, MaySign func(chain.Key) bool
	// HasRead reports that a validator says it has read so many registrations.
	HasRead func(key chain.Key, cursor uint64) bool
	// Block returns a block at or below Head, if this node has it.
	Block func(chain.Height) (chain.Header, bool)
}

// A Gate applies the rules for one node.
type Gate struct {
	anchor      Anchor
	epoch, pace func() time.Duration
	// owed is a cursor that this node has found ripe at every height since owedSince.
	owed      uint64
	owedSince chain.Time
	// The first old registrations have been known here for longSeen, and the first ageing since ageingSince.
	old, ageing uint64
	ageingSince chain.Time
}

// New returns a Gate for a chain with the given epoch, whose blocks are at most pace apart.
func New(anchor Anchor, epoch, pace func() time.Duration) *Gate {
	return &Gate{anchor: anchor, epoch: epoch, pace: pace}
}

// Cursor returns how many registrations a proposal should include.
func (g *Gate) Cursor(v View, carrying bool) uint64 {
	if g.closed(v, carrying) {
		return v.Head.Cursor
	}
	return g.Ripe(v)
}

// closed reports that the cursor must stay where it is, unless a deadline is near: while it rests,
// and in a block that is still carrying, since the fork block's set is the one promised to make progress.
func (g *Gate) closed(v View, carrying bool) bool {
	if g.isDue(v.Head.Cursor, v.Now) {
		return false
	}
	rest := chain.Height(min(restBlocks, g.epoch()/(8*g.pace())))
	for back := chain.Height(0); !carrying && back+1 < rest && back < v.Head.Height; back++ {
		if block, ok := v.Block(v.Head.Height - back); ok && block.Fork == v.Head.Fork && block.Cursor != block.SetCursor {
			return true
		}
	}
	return carrying
}

// Ripe returns the registrations that a quorum has read, less those that can and should wait for a newcomer.
func (g *Gate) Ripe(v View) uint64 {
	head := v.Head.Cursor
	if head == g.anchor.Registrations() {
		return head
	}
	read := max(v.Read(), head)
	if read == head || g.isRipe(v, read) {
		return read
	}
	// Trying every prefix of a flood would cost too much. The search ends at one that is safe, if not the longest.
	least := min(g.Due(v), read)
	return least + uint64(sort.Search(int(read-least), func(i int) bool { return !g.isRipe(v, least+uint64(i)+1) }))
}

// Observe notes, at the start of a height, what this node would include.
func (g *Gate) Observe(v View) {
	if g.old == g.ageing || v.Now.Sub(g.ageingSince) >= longSeen {
		g.old, g.ageing, g.ageingSince = g.ageing, g.anchor.Registrations(), v.Now
	}
	if cursor := g.Ripe(v); g.owed <= v.Head.Cursor || cursor < g.owed {
		g.owed, g.owedSince = cursor, v.Now
	}
}

// Allows is the rule for a first proposal, whose cursor this node has read up to.
func (g *Gate) Allows(v View, block chain.Header, round chain.Round) bool {
	if g.closed(v, block.Carrying) {
		return block.Cursor == v.Head.Cursor
	}
	if block.Cursor > g.Due(v) && !g.keepsQuorum(v, block.Cursor, v.Live) {
		return false
	}
	// Taking the due ones a few at a time would buy a new draw at every height.
	if block.Cursor > v.Head.Cursor && round < insistRounds && block.Cursor < min(g.Due(v), v.Read()) {
		return false
	}
	omits := !block.Carrying && round < insistRounds && block.Cursor < g.owed && v.Now.Sub(g.owedSince) > longSeen
	// The newcomer may have gone since the height began.
	return !omits || (block.Cursor >= g.Due(v) && !g.isRipe(v, g.owed))
}

// DeadlineNear reports whether the registration at cursor is due within half an epoch.
func (g *Gate) DeadlineNear(cursor uint64, now chain.Time) bool {
	return cursor < g.anchor.Registrations() && g.anchor.Deadline(cursor).Sub(now) < g.epoch()/2
}

// isDue also wants the deadline's epoch to have begun. While the anchor is down it never does, and no joiner can start.
func (g *Gate) isDue(cursor uint64, now chain.Time) bool {
	return g.DeadlineNear(cursor, now) && g.anchor.DueEpoch(cursor) < g.anchor.Epochs()
}

// Due returns the cursor after the registrations that can wait no longer.
func (g *Gate) Due(v View) uint64 {
	head := v.Head.Cursor
	return head + uint64(sort.Search(int(g.anchor.Registrations()-head), func(i int) bool { return !g.isDue(head+uint64(i), v.Now) }))
}

// isRipe counts only those who have read up to the cursor, since the rest could not take the block. A voter
// does not hold a proposer to that: in a flood it may just not have heard yet how far each has read.
func (g *Gate) isRipe(v View, cursor uint64) bool {
	return g.keepsQuorum(v, cursor, func(key chain.Key) bool { return v.Live(key) && v.HasRead(key, cursor) }) && !g.awaitsStart(v, cursor)
}

// awaitsStart reports that a cursor would seat a key that can't vote, and whose node is running or has had no time to link.
// Its stake would use up the margin for faults, for as long as the anchor is down.
func (g *Gate) awaitsStart(v View, cursor uint64) bool {
	present, old := g.anchor.SetAt(v.Head.Cursor), g.anchor.SetAt(min(max(g.old, v.Head.Cursor), cursor))
	return slices.ContainsFunc(g.anchor.SetAt(cursor).Members(), func(joiner chain.Validator) bool {
		if present.Has(joiner.Key) {
			return false
		}
		if !v.Running(joiner.Key) {
			return !old.Has(joiner.Key)
		}
		return !v.MaySign(joiner.Key) || !v.HasRead(joiner.Key, cursor)
	})
}

// keepsQuorum reports whether the set at cursor has a live quorum. A node that sees none in the
// present set either, although blocks commit, has a poor view, and asks only that it get no worse.
func (g *Gate) keepsQuorum(v View, cursor uint64, counts func(chain.Key) bool) bool {
	next, present := g.anchor.SetAt(cursor), g.anchor.SetAt(v.Head.Cursor)
	live := next.StakeOf(counts)
	return next.IsQuorum(live) ||
		float64(live)/float64(next.Total()) >= float64(present.StakeOf(v.Live))/float64(present.Total())
}
