package anchor

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/must"
)

// ErrSummarized means that the answer lies before the summary that a log starts from.
var ErrSummarized = errors.New("that part of the anchor's log has been summarized")

// A Period says how often the anchor summarizes its log, and how far a summary trails the checkpoint.
type Period struct {
	// Batches is the least of both. Nodes take snapshots at least as often, so a joiner's summary is older than the newest.
	Batches uint64
	// Age is the least time that a summary trails by, so that no fork before it still has an unexpired payment.
	Age time.Duration
}

// DefaultPeriod is that of every real chain.
var DefaultPeriod = Period{Batches: 4096, Age: chain.MaxExpiry + 10*time.Minute}

// A Summary stands in for the log up to and including Last, a proof whose block is not carrying.
// The required fork is then that block's, and no carry is under way.
type Summary struct {
	Last Entry `json:"last"`
	// Fold is signed as bytes, so that nothing large is decoded before it is checked.
	Fold      []byte          `json:"fold"`
	Signature chain.Signature `json:"signature"`
	// Handovers lead to the key that signed. They may be later than the summary's last entry.
	Handovers []chain.Handover `json:"handovers,omitempty"`
}

// A fold is what the entries up to a summary's last leave for later ones to build on.
type fold struct {
	Fork forkTerms `json:"fork"`
	// Cuts are the bases of the forks up to that one. Those from before the log had a lineage are left out, so that old summaries keep their bytes.
	Cuts []chain.Header `json:"cuts,omitempty"`
	// Epochs run from the first that is due for one of Posted, and include the last two.
	Epochs []epochStart `json:"epochs"`
	// Base is at the cursor of the set that signed the checkpoint, and Posted are the registrations since.
	Base   stakes   `json:"base"`
	Posted []posted `json:"posted"`
	rosterLists
}

var foldDecoder = must.Get(cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode())

// Len counts the entries that the summary stands for.
func (s *Summary) Len() uint64 { return s.Last.Index + 1 }

// Digest is what the anchor signs.
func (s *Summary) Digest(chainID chain.Hash) chain.Hash {
	return chain.Digest("kestrel/anchor-summary/v1", []chain.Hash{chainID, s.Last.Hash(chainID), sha256.Sum256(s.Fold)})
}

// Verify returns the key that signed the summary, unless a reader knows that to be retired.
func (s *Summary) Verify(known Keys, v chain.Verifier) (chain.Key, error) {
	keys, err := known.Signers(v, s.Handovers, s.Digest(known.ChainID), s.Signature)
	if err != nil || s.Last.Proof == nil {
		return chain.Key{}, fmt.Errorf("the summary is %w", cmp.Or(err, ErrUnsigned))
	}
	return keys.Current(), nil
}

// SignSummary returns one under the log's key.
func (l *Log) SignSummary(key chain.Signer, s Summary) *Summary {
	s.Signature, s.Handovers = key.Sign(s.Digest(l.chainID)), l.Keys().Handovers
	return &s
}

func (s *Summary) unfold() (f fold, err error) {
	if err := foldDecoder.Unmarshal(s.Fold, &f); err != nil || len(f.Epochs) == 0 {
		return f, errors.Join(errors.New("the summary is of a form that this program can't read"), err)
	}
	for i, h := range f.Handovers {
		if i >= len(s.Handovers) || s.Handovers[i] != h.Handover {
			return f, fmt.Errorf("the summary is %w", ErrRetired)
		}
	}
	for _, fact := range f.Facts {
		if err := cmp.Or(fact.checkUnderstood(), fact.checkSuspension()); err != nil {
			return f, err
		}
	}
	return f, nil
}

// Cut returns the checkpoint at which a reset left an earlier fork, if a checked summary knows it.
func (s *Summary) Cut(fork chain.Fork) (chain.Header, bool) {
	f, err := s.unfold()
	since := s.Last.Proof.Fork - min(fork, s.Last.Proof.Fork)
	if err != nil || since == 0 || uint64(since) > uint64(len(f.Cuts)) {
		return chain.Header{}, false
	}
	return f.Cuts[len(f.Cuts)-int(since)], true
}

// A Bridge is the anchor's word that the log which a summary stands for begins with a prefix.
type Bridge struct {
	Prefix
	Signature chain.Signature `json:"signature"`
}

// BridgeFrom signs a bridge. The prefix must be of the log that the summary stands for.
func (s *Summary) BridgeFrom(prefix Prefix, chainID chain.Hash, key chain.Signer) *Bridge {
	b := &Bridge{Prefix: prefix}
	b.Signature = key.Sign(b.digest(chainID, s))
	return b
}

func (b *Bridge) digest(chainID chain.Hash, to *Summary) chain.Hash {
	return chain.Digest("kestrel/anchor-bridge/v1", []chain.Hash{chainID, to.Last.Hash(chainID), b.Hash}, b.Len)
}

// Summarize signs the next summary, or returns nil if it is not due. The log alone decides both when and what.
func (l *Log) Summarize(key chain.Signer, p Period) *Summary {
	from, reached := l.anchored[0].Tip.Seq+p.Batches, l.Checkpoint().Tip.Seq
	if reached < from+p.Batches {
		return nil
	}
	i := slices.IndexFunc(l.entries, func(e Entry) bool { return e.Proof != nil && !e.Proof.Carrying && e.Proof.Tip.Seq >= from })
	if i < 0 || reached < l.entries[i].Proof.Tip.Seq+p.Batches || l.entries[len(l.entries)-1].Time.Sub(l.entries[i].Time) < p.Age {
		return nil
	}
	return l.SignSummary(key, Summary{Last: l.entries[i], Fold: codec.Encode(l.foldAt(i))})
}

func (l *Log) foldAt(i int) *fold {
	epochs, posted, block := l.epochs, l.posted, l.entries[i].Proof
	for _, later := range l.entries[i+1:] {
		if later.Epoch != nil {
			epochs = epochs[:len(epochs)-1]
		} else if later.Registration != nil {
			posted = posted[:len(posted)-1]
		}
	}
	f := &fold{Fork: l.forks[block.Fork-l.FirstFork()], Base: l.stakesAt(block.SetCursor), Posted: posted[block.SetCursor-l.base.Cursor:]}
	f.Cuts = slices.Clone(l.cuts)
	for _, fork := range l.forks[1 : 1+block.Fork-l.FirstFork()] {
		if len(l.Lineage().Within(fork.opening.Index)) > 0 {
			f.Cuts = append(f.Cuts, fork.Base)
		}
	}
	first := max(epochs[len(epochs)-1].Number, 1) - 1
	if len(f.Posted) > 0 {
		first = min(first, f.Posted[0].DueEpoch)
	}
	f.Epochs = epochs[first-epochs[0].Number:]
	roster := l.rosterAfter(l.firstRoster, l.entries[:i])
	roster.forgetAllBut(newRegistry(f.Base, f.Posted, l.firstSeats))
	roster.escrow.forgetSettled()
	f.rosterLists = roster.lists()
	return f
}

// CheckSummary checks a summary's signature, and that it is of this log if the log holds its last entry.
func (l *Log) CheckSummary(v chain.Verifier, s *Summary) error {
	if _, err := s.Verify(l.Keys(), v); err != nil || s.Len() > l.Len() {
		return err
	}
	return l.Agrees(Head{Len: s.Len(), Hash: s.Last.Hash(l.chainID)})
}

// CheckBridge checks that a summary which lies ahead extends this log. Every summary extends an empty one.
// ErrGap means that the bridge is missing, or starts elsewhere.
func (l *Log) CheckBridge(v chain.Verifier, s *Summary, b *Bridge) error {
	switch {
	case l.Len() == 0:
		return nil
	case b == nil || b.Len != l.Len():
		return fmt.Errorf("%w: nothing joins the summary to entry %d", ErrGap, l.Len())
	}
	if _, err := l.Keys().Signers(v, s.Handovers, b.digest(l.chainID, s), b.Signature); err != nil {
		return fmt.Errorf("the bridge to the summary is %w", err)
	}
	return l.Agrees(Head{Len: b.Len, Hash: b.Hash})
}

// StartFrom forgets all before a checked summary, and keeps any entries after it.
func (l *Log) StartFrom(s *Summary) error {
	f, err := s.unfold()
	if err != nil {
		return err
	}
	if err := l.settleRules(s, &f); err != nil {
		return err
	}
	block := *s.Last.Proof
	l.firstRoster, l.cuts = f.rosterLists, f.Cuts
	if s.Len() > l.Len() {
		l.entries, l.head, l.epochs = []Entry{s.Last}, s.Last.Hash(l.chainID), f.Epochs
		l.anchored, l.forks = []chain.Header{block}, []forkTerms{f.Fork}
		l.registry = newRegistry(f.Base, f.Posted, l.firstSeats)
		l.roster = l.rosterAfter(l.firstRoster, nil)
		return nil
	}
	at, _ := l.AnchoredAt(block.Height)
	l.entries = slices.Clone(l.entries[s.Last.Index-l.First():])
	l.epochs = slices.Clone(l.epochs[f.Epochs[0].Number-l.epochs[0].Number:])
	l.forks = slices.Clone(l.forks[block.Fork-l.FirstFork():])
	l.anchored = slices.Clone(l.anchored[at:])
	l.registry = newRegistry(f.Base, l.posted[f.Base.Cursor-l.base.Cursor:], l.firstSeats)
	l.roster = l.rosterAfter(l.firstRoster, l.entries)
	return nil
}

// These start stored summaries. In CBOR they open arrays, and an entry is a map.
const (
	summaryRecord = 0x81
	gapRecord     = 0x82
)

// A storedGap is a summary that follows lost entries, and the first of those.
type storedGap struct {
	_       struct{} `cbor:",toarray"`
	From    uint64
	Summary Summary
}

// GapRecord is Record for a summary that stands for the entries from an index on.
func (s *Summary) GapRecord(from uint64) []byte {
	return codec.Encode(storedGap{From: from, Summary: *s})
}

// RecordFollows returns how many entries come before a record, or 0 if that does not say.
func RecordFollows(record []byte) uint64 {
	var gap storedGap
	if codec.Decode(record, &gap) == nil {
		return gap.From
	}
	var e Entry
	_ = codec.Decode(record, &e) // a summary of an earlier release leaves it at 0
	return e.Index
}

// Record returns the summary as it is stored among entries.
func (s *Summary) Record() []byte { return append([]byte{summaryRecord}, codec.Encode(s)...) }

// DecodeRecord reads a stored entry or summary. For a summary, the entry is its last.
func DecodeRecord(record []byte) (e Entry, s *Summary, err error) {
	if len(record) > 0 && record[0] == summaryRecord {
		s = new(Summary)
		err = codec.Decode(record[1:], s)
		return s.Last, s, err
	}
	if len(record) > 0 && record[0] == gapRecord {
		var gap storedGap
		err = codec.Decode(record, &gap)
		return gap.Summary.Last, &gap.Summary, err
	}
	err = codec.Decode(record, &e)
	return e, nil, err
}
