// Package prover owns a node's turns at sending proofs to the anchor. It takes
// the head, the checkpoint, who is present and how each proof fared, and returns the range to prove.
package prover

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// Timeout is how long one proof may take to be sent and answered.
const Timeout = 5 * time.Second

const (
	// provers is how many nodes prove each block, so that none waits for one that is dead, slow or hostile.
	provers = 3
	// repeatAfter brings other provers for a block that is not final, if no block follows it. The anchor may have lost its proof.
	repeatAfter = 1250 * time.Millisecond
	// urgentRetry is shorter than a block, since the last moment before a deadline may hold none.
	urgentRetry = 200 * time.Millisecond
	// shortProof is the most blocks that a node sends again, in case the anchor has forgotten them. They last through an election.
	shortProof = 32
	// mostAhead is how many short proofs a node sends while it awaits the answer to another, which takes longer than a block.
	mostAhead = 3
	// backlogPerTurn is how many unanchored blocks make turns come one block further apart.
	backlogPerTurn = 8
	// slowProof is the time from which a proof twice as long could time out.
	slowProof = Timeout / 2
)

// A View is what the prover needs to know of the chain.
type View struct {
	Now  chain.Time
	Self chain.Key
	// Head is the newest block to prove. It must be on disk, with every unanchored batch up to it.
	Head, Checkpoint chain.Height
	// Urgent says that a fork block is not anchored, or that a deadline is near.
	Urgent bool
	// PerSecond is how many blocks a second have lately come.
	PerSecond int
	// Rota returns the validators in the order drawn for a turn. One may come up several times.
	Rota func(turn uint64) chain.Rota
	// Present reports that a validator could take its turn.
	Present func(chain.Key) bool
	// Cedes reports that a validator says that it is among the slower half.
	Cedes func(chain.Key) bool
}

// A Range is a run of at most Limit blocks. The zero Range asks for nothing.
type Range struct {
	From  chain.Height
	Limit int
	// Ahead says that another proof is on its way. Only that one's answer counts, since the next block's proofs cover this one.
	Ahead bool
}

// A Prover serves one fork, and its zero value is ready. Each Range that it returns
// must be answered by Accepted, Failed or Skipped, or by AheadEnded if it is Ahead.
type Prover struct {
	sending Range
	turn    turn
	// ahead counts the open proofs that are Ahead, and aheadOf is the last head that was looked at for one.
	ahead   int
	aheadOf chain.Height
	// headSince is when the turn's head came.
	headSince chain.Time
	// forgotten says that the anchor has a new leader, which no turn has served yet.
	forgotten bool
	// failed is when this node's latest proof was lost, refused or cut short, or 0.
	failed   chain.Time
	cutShort bool
	// proved is as far as the anchor has accepted from this node, whose view of it may lag.
	proved chain.Height
	// more says that the last proof was full or may have been too long, so the next need not wait for a turn.
	more bool
	// limit is the most blocks that the way to the anchor is trusted to carry, or 0 at first.
	limit int
	// outage says that even one block was refused before it timed out, so length was not the cause.
	outage bool
}

// A turn is one draw of provers: for a new block, and again for each repeat.
type turn struct {
	head    chain.Height
	repeats uint64
}

// Step returns the range to prove now, and when to step again at the latest.
func (p *Prover) Step(v *View) (_ Range, wake chain.Time) {
	more := p.more
	p.more = false
	if v.Head <= v.Checkpoint {
		return Range{}, math.MaxInt64
	}
	if p.sending != (Range{}) {
		return p.sendAhead(v), math.MaxInt64
	}
	if v.Head != p.turn.head {
		p.headSince = v.Now
	}
	now := turn{v.Head, uint64(v.Now.Sub(p.headSince) / repeatAfter)}
	wake = p.headSince.Add(time.Duration(now.repeats+1) * repeatAfter)
	retries, retry := (v.Urgent || p.cutShort) && p.failed > 0, p.failed.Add(urgentRetry)
	if retries && v.Now < retry {
		wake, retries = min(wake, retry), false
	}
	if now == p.turn && !more && !retries {
		return Range{}, wake
	}
	isSkipped := now.repeats == 0 && !retries && p.skips(v)
	p.turn, p.failed, p.cutShort, p.forgotten = now, 0, false, false
	if !more && (isSkipped || !isMine(v, now)) {
		return Range{}, wake
	}
	if !more && (p.proved >= v.Head || v.Head <= v.Checkpoint+chain.Height(min(shortProof, p.limit))) {
		p.proved = 0
	}
	if from := max(v.Checkpoint, p.proved) + 1; from <= v.Head {
		p.sending = Range{From: from, Limit: cmp.Or(p.limit, anchor.MaxProof)}
	}
	return p.sending, wake
}

// sendAhead takes the turn of a new block at once, if its proof is short.
func (p *Prover) sendAhead(v *View) Range {
	count := int(v.Head - v.Checkpoint)
	if v.Head <= max(p.turn.head, p.aheadOf) || p.ahead == mostAhead || count > min(shortProof, p.sending.Limit) {
		return Range{}
	}
	p.aheadOf = v.Head
	isSkipped := p.skips(v)
	p.forgotten = false
	if isSkipped || !isMine(v, turn{head: v.Head}) {
		return Range{}
	}
	p.ahead++
	return Range{From: v.Checkpoint + 1, Limit: count, Ahead: true}
}

// AheadEnded takes the end of a proof that was Ahead. One that the anchor accepted, up to a height, has taken that block's turn.
func (p *Prover) AheadEnded(now chain.Time, accepted chain.Height) {
	p.ahead--
	if accepted > p.turn.head {
		p.turn, p.headSince = turn{head: accepted}, now
	}
}

// skips spaces turns out, up to a second apart, as the backlog makes each proof longer. Otherwise an anchor that is slow would get ever more bytes.
func (p *Prover) skips(v *View) bool {
	apart := max(min(int(v.Head-v.Checkpoint)/backlogPerTurn, v.PerSecond), 1)
	return !v.Urgent && !p.forgotten && v.Head%(1<<(bits.Len(uint(apart))-1)) != 0 // nodes that differ a little still share some turns
}

// isMine reports whether this node proves in a turn. A follower does when the validators are gone.
// If all the provers are slow, the first that is not joins them, since their proofs would come after the quorum's word.
func isMine(v *View, t turn) bool {
	var before []chain.Key
	mayJoin := !v.Cedes(v.Self)
	for _, key := range v.Rota(uint64(t.head) + t.repeats<<40) {
		if key == v.Self {
			break
		}
		if v.Present(key) && !slices.Contains(before, key) {
			before, mayJoin = append(before, key), mayJoin && v.Cedes(key)
			if len(before) >= provers && !mayJoin {
				return false
			}
		}
	}
	return true
}

// Answered takes the outcome of a proof of the first count blocks of a range.
func (p *Prover) Answered(blocks Range, count int, now chain.Time, took time.Duration, accepted bool) {
	switch {
	case blocks.Ahead && accepted:
		p.AheadEnded(now, blocks.From+chain.Height(count)-1)
	case blocks.Ahead:
		p.AheadEnded(now, 0)
	case accepted:
		p.Accepted(count, took)
	default:
		p.Failed(now, count, took)
	}
}

// Accepted takes the news that the anchor accepted count blocks of the range.
func (p *Prover) Accepted(count int, took time.Duration) {
	switch {
	case p.outage:
		p.limit, p.outage = anchor.MaxProof, false
	case took < slowProof:
		p.limit = min(max(p.sending.Limit, 2*count), anchor.MaxProof)
	default: // only a longer proof can tell a distant anchor from a thin link, and small steps seldom overrun the latter
		p.limit = min(max(p.sending.Limit, count+count/4+1), anchor.MaxProof)
	}
	p.proved, p.more = p.sending.From+chain.Height(count)-1, count == p.sending.Limit
	p.sending = Range{}
}

// Failed takes the news that a proof of count blocks was lost or refused. A proxy may show its limit on
// bodies by any status, or by closing or stalling the connection, so half is tried at once whatever the cause.
func (p *Prover) Failed(now chain.Time, count int, took time.Duration) {
	p.sending, p.failed = Range{}, now
	p.limit, p.more = max(count/2, 1), count > 1
	if count == 1 {
		// The anchor may have lost what it accepted.
		p.proved, p.outage = 0, took < Timeout
	}
}

// Forget takes the news that the anchor has lost what it accepted, and so begins the head's turn again.
func (p *Prover) Forget() { p.proved, p.turn, p.aheadOf, p.forgotten = 0, turn{}, 0, true }

// Skipped takes the news that the node has no certificates for the range.
func (p *Prover) Skipped() { p.sending = Range{} }

// LacksCustody says that the range goes on to carried blocks which no quorum is known to hold yet.
func (p *Prover) LacksCustody(now chain.Time) { p.failed, p.cutShort = now, true }
