package anchor

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

var (
	// ErrGap means that a run of entries starts past the end of the log.
	ErrGap = errors.New("entries start past the end of the log")
	// ErrDiverged means that the anchor signed a log other than the one held.
	ErrDiverged = errors.New("the anchor signed a different log: its disk was wiped or restored, or its key is used twice")
)

// A Log is the anchor's entries, from the first or from a Summary's last, and all that follows from
// them. It is not safe for concurrent use, but the sets and slices that it returns never change.
type Log struct {
	genesis *chain.Genesis
	chainID chain.Hash

	entries  []Entry
	head     chain.Hash
	epochs   []epochStart
	anchored []chain.Header
	// assumed follow those, in a copy that Assuming has made.
	assumed []chain.Header
	// forks holds the frozen terms of each fork, from that of the first anchored block.
	forks []forkTerms
	// cuts are the bases of the forks up to that one, as far back as they are known.
	cuts []chain.Header
	registry
	roster
	// firstRoster is the roster before the first entry that is held.
	firstRoster rosterLists
}

type epochStart struct {
	Epoch
	// PostedBefore counts the registrations of all earlier epochs.
	PostedBefore uint64 `json:"posted_before"`
	// NextLength is that of the next epoch. It is 0 for that of genesis, so that old summaries keep their bytes.
	NextLength time.Duration `json:"next_length,omitempty"`
}

type forkTerms struct {
	Base  chain.Header `json:"base"`
	Block chain.Header `json:"block"`
	// Seed is the hash of the entry that opened the fork, which covers the anchor's signature.
	Seed chain.Hash `json:"seed"`
	// A summary leaves the opening out, since it trails any fork whose orphans still matter.
	opening Opening
}

// An Opening is the place and time of the entry that opened a fork.
type Opening struct {
	Index uint64
	Time  chain.Time
}

// NewLog returns the empty log of a chain.
func NewLog(g *chain.Genesis) *Log {
	first := g.Header()
	chainID := first.Parent
	l := &Log{
		genesis: g, chainID: chainID, head: chainID,
		anchored: []chain.Header{first},
		forks:    []forkTerms{{Base: first}},
		registry: newRegistry(founders(g), nil, g.MaxValidators),
	}
	l.roster = l.rosterAfter(l.firstRoster, nil)
	return l
}

// Extend adds a run of consecutive entries, and returns those that were new.
// A bad run changes nothing.
func (l *Log) Extend(v chain.Verifier, entries []Entry) (added []Entry, err error) {
	if entries, err = l.CheckExtension(v, entries); len(entries) == 0 {
		return nil, err
	}
	from := l.Len()
	l.fold(entries)
	return l.Entries(from, len(entries)), nil
}

// CheckExtension returns the entries that Extend would add.
func (l *Log) CheckExtension(v chain.Verifier, entries []Entry) ([]Entry, error) {
	for len(entries) > 0 && entries[0].Index < l.Len() {
		entries = entries[1:]
	}
	if len(entries) == 0 {
		return nil, nil
	}
	if entries[0].Index > l.Len() {
		return nil, fmt.Errorf("%w: got entry %d, need %d", ErrGap, entries[0].Index, l.Len())
	}
	if err := l.checkLastSignature(v, entries); err != nil {
		return nil, err
	}
	for i := 1; i < len(entries); i++ {
		if e, before := &entries[i], &entries[i-1]; e.Index != before.Index+1 || e.Prev != before.Hash(l.chainID) {
			return nil, fmt.Errorf("entry %d does not follow entry %d", e.Index, before.Index)
		}
	}
	// The links make the whole run the anchor's word. Another history need not fit this one's epochs.
	if entries[0].Prev != l.head {
		return nil, fmt.Errorf("entry %d: %w", entries[0].Index, ErrDiverged)
	}
	if err := l.checkRun(entries); err != nil {
		return nil, err
	}
	if err := cmp.Or(l.checkEscrowSteps(entries), checkClosing(l.Closing() != nil, entries)); err != nil {
		return nil, err
	}
	if err := l.checkRuleSteps(v, entries); err != nil {
		return nil, err
	}
	return entries, nil
}

// checkRun checks the shape that fold relies on.
func (l *Log) checkRun(entries []Entry) error {
	nextEpoch := l.Epochs()
	for i := range entries {
		e := &entries[i]
		switch {
		case e.parts() != 1:
			return fmt.Errorf("entry %d must hold one registration, proof, epoch, start, token, renewal or fact, and holds %d", e.Index, e.parts())
		case e.Epoch == nil && nextEpoch == 0:
			return errors.New("entry 0 must start epoch 0")
		case e.Epoch != nil && e.Epoch.Number != nextEpoch:
			return fmt.Errorf("entry %d starts epoch %d, not %d", e.Index, e.Epoch.Number, nextEpoch)
		case e.Epoch != nil:
			nextEpoch++
		case e.Fact != nil && e.Fact.Kind == FoundingKind:
			if err := e.checkFounding(); err != nil {
				return fmt.Errorf("entry %d: %w", e.Index, err)
			}
		case e.Fact != nil:
			if err := cmp.Or(e.Fact.checkUnderstood(), e.Fact.checkSuspension()); err != nil {
				return fmt.Errorf("entry %d: %w", e.Index, err)
			}
		}
	}
	return nil
}

func (l *Log) fold(entries []Entry) {
	for _, e := range entries {
		if l.opensFork(&e) {
			l.openFork(&e)
		}
		switch {
		case e.Registration != nil:
			l.post(e.Registration, e.Registration.Digest(l.chainID), e.Hash(l.chainID), l.Epoch().Number+1, l.Rules().MaxValidators, l.suspensions)
		case e.Proof != nil:
			l.anchored = append(l.anchored, *e.Proof)
		case e.Epoch != nil:
			l.startEpoch(&e)
		}
		l.note(&e, l.genesis)
	}
	l.entries = append(l.entries, entries...)
	l.head = entries[len(entries)-1].Hash(l.chainID)
}

// ChainID returns the ID of the log's chain.
func (l *Log) ChainID() chain.Hash { return l.chainID }

// Len returns the number of entries.
func (l *Log) Len() uint64 { return l.First() + uint64(len(l.entries)) }

// First returns the index of the first entry that is held. A summary stands for those before it.
func (l *Log) First() uint64 {
	if len(l.entries) == 0 {
		return 0
	}
	return l.entries[0].Index
}

// Hash returns the hash of the last entry, or the chain ID while there is none.
func (l *Log) Hash() chain.Hash { return l.head }

// Whole names the log as it is now.
func (l *Log) Whole() Prefix { return Prefix{l.Len(), l.head} }

// HashAt returns what Hash was when the log had count entries, from First up to Len.
func (l *Log) HashAt(count uint64) chain.Hash {
	if count == l.Len() {
		return l.head
	}
	return l.entries[count-l.First()].Prev
}

// Time returns that of the newest entry, or 0 while the log is empty.
func (l *Log) Time() chain.Time {
	if len(l.entries) == 0 {
		return 0
	}
	return l.entries[len(l.entries)-1].Time
}

// Epochs counts the epochs that have started.
func (l *Log) Epochs() uint64 {
	if len(l.epochs) == 0 {
		return 0
	}
	return l.Epoch().Number + 1
}

// Entries returns at most limit of the entries that are held, from the given index on.
func (l *Log) Entries(from uint64, limit int) []Entry {
	rest := l.entries[min(max(from, l.First()), l.Len())-l.First():]
	return slices.Clip(rest[:min(max(limit, 0), len(rest))])
}

// Epoch returns the present epoch, or the zero Epoch while the log is empty.
func (l *Log) Epoch() Epoch {
	if len(l.epochs) == 0 {
		return Epoch{}
	}
	return l.epochs[len(l.epochs)-1].Epoch
}

// Fork returns the only fork whose proofs the anchor accepts.
func (l *Log) Fork() chain.Fork { return l.FirstFork() + chain.Fork(len(l.forks)-1) }

// FirstFork returns the first fork whose terms are held. Nothing of an earlier one can still be carried.
func (l *Log) FirstFork() chain.Fork { return l.anchored[0].Fork }

// terms knows of a fork before FirstFork only that it left no anchored block above that one's base.
func (l *Log) terms(f chain.Fork) forkTerms {
	if f < l.FirstFork() {
		return forkTerms{Base: chain.Header{Fork: f, Height: l.forks[0].Base.Height, Tip: l.forks[0].Base.Tip}}
	}
	return l.forks[f-l.FirstFork()]
}

// Checkpoint returns the last anchored block.
func (l *Log) Checkpoint() chain.Header {
	if len(l.assumed) > 0 {
		return l.assumed[len(l.assumed)-1]
	}
	return l.anchored[len(l.anchored)-1]
}

// Anchored returns genesis, or else the summary's block, and then every checkpoint since, by rising height.
func (l *Log) Anchored() []chain.Header { return slices.Clip(l.anchored) }

// AnchoredAt returns the index in Anchored of the first block at or above a height, and whether it is at it.
func (l *Log) AnchoredAt(height chain.Height) (int, bool) {
	return slices.BinarySearchFunc(l.anchored, height,
		func(h chain.Header, height chain.Height) int { return cmp.Compare(h.Height, height) })
}

// ForkBlock returns the one valid first block of a fork from 1, or from FirstFork, to Fork.
func (l *Log) ForkBlock(f chain.Fork) (chain.Header, bool) {
	if f < max(1, l.FirstFork()) || f > l.Fork() {
		return chain.Header{}, false
	}
	return l.terms(f).Block, true
}

// Opening is zero for fork 0, and for one that opened before the summary. f must not be past Fork.
func (l *Log) Opening(f chain.Fork) Opening {
	if f <= l.FirstFork() {
		return Opening{}
	}
	return l.terms(f).opening
}

// Base returns the checkpoint that a fork builds on. f must not be past Fork.
func (l *Log) Base(f chain.Fork) chain.Header { return l.terms(f).Base }

// Overdue counts the registrations whose deadline has passed, anchored or not.
func (l *Log) Overdue() uint64 {
	if len(l.epochs) < 2 {
		return 0
	}
	return l.epochs[len(l.epochs)-2].PostedBefore
}

// Required counts the registrations that every further anchored block must
// include: the checkpoint's, or the fork block's until that is anchored.
func (l *Log) Required() uint64 {
	return max(l.Checkpoint().Cursor, l.Overdue(), l.forks[len(l.forks)-1].Block.Cursor)
}

// NextDeadline returns when the fork will next rise unless a proof comes first, or 0
// if nothing that is posted could raise it. An overdue registration has done so already.
func (l *Log) NextDeadline() chain.Time {
	if l.Required() == l.Registrations() || l.Closing() != nil {
		return 0
	}
	return l.Deadline(l.Required())
}

// Deadline returns the earliest time at which a registration's DueEpoch can end, or 0 if it is no longer held.
func (l *Log) Deadline(seq uint64) chain.Time {
	if seq < l.FirstCursor() {
		return 0
	}
	if due := l.DueEpoch(seq); due < l.Epochs() {
		return l.epochs[due-l.epochs[0].Number].Ends
	}
	return l.Epoch().Ends.Add(l.NextEpochLength())
}

// Frozen returns a copy that another goroutine may read while this log goes on, except for what it says of single keys.
func (l *Log) Frozen() *Log { return new(*l) }

// ProofOf returns the entry that made the block at a height the checkpoint, or nil if none is held.
func (l *Log) ProofOf(height chain.Height) *Entry {
	for i := len(l.entries) - 1; i >= 0; i-- {
		switch block := l.entries[i].Proof; {
		case block == nil:
		case block.Height == height:
			return &l.entries[i]
		case block.Height < height:
			return nil
		}
	}
	return nil
}
