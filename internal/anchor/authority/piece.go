package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// pieceEntries come to about a megabyte.
const pieceEntries = 2048

// A Piece is a signed part of the log: a run of entries, or the summary that follows a gap.
type Piece struct {
	Entries []anchor.Entry  `json:"entries,omitempty"`
	Summary *anchor.Summary `json:"summary,omitempty"`
}

func (p *Piece) last() *anchor.Entry {
	switch {
	case p.Summary != nil:
		return &p.Summary.Last
	case len(p.Entries) > 0:
		return &p.Entries[len(p.Entries)-1]
	}
	return nil
}

// holds reports that the log begins with a prefix. One that ends in a gap can't be told wrong.
func (a *Authority) holds(prefix anchor.Prefix) (bool, error) {
	if prefix.Len > a.log.Len() {
		return false, nil
	}
	hash, err := a.shelf.HashAt(a.log, prefix.Len)
	if errors.Is(err, ErrLost) {
		return true, nil
	}
	return err == nil && hash == prefix.Hash, err
}

// IsKnownToHold is false where the log is damaged.
func (a *Authority) IsKnownToHold(prefix anchor.Prefix) bool {
	held, _ := a.holds(prefix)
	return held
}

// DraftBack takes entries that this anchor once signed and its log lacks, and returns nil if there are none.
// It returns anchor.ErrDiverged if they are of another history.
func (a *Authority) DraftBack(now chain.Time, entries []anchor.Entry) (*Change, error) {
	if len(entries) > 0 && a.log.Contradicts(a.verifier, &entries[0]) {
		return nil, fmt.Errorf("entry %d: %w", entries[0].Index, anchor.ErrDiverged)
	}
	added, err := a.log.CheckExtension(a.verifier, entries)
	if len(added) == 0 {
		return nil, err
	}
	c := a.Draft(now)
	c.Back = &Piece{Entries: added}
	return c, nil
}

// DraftSkip goes on from a summary that this anchor once signed, when nobody holds the entries between its log and
// that, or hands them back in time. A refill may yet get them.
func (a *Authority) DraftSkip(now chain.Time, s *anchor.Summary) (*Change, error) {
	if s.Len() <= a.log.Len() {
		return nil, nil
	}
	if err := cmp.Or(a.log.CheckSummary(a.verifier, s), a.log.CheckSkip(s)); err != nil {
		return nil, err
	}
	c := a.Draft(now)
	c.Back = &Piece{Summary: s}
	return c, nil
}

// DraftSurplus hands the group the next piece that this log holds past the agreed one, and returns nil if there is none.
// No other change may be drafted until then.
func (a *Authority) DraftSurplus(now chain.Time) *Change {
	if a.agreed.Log.Len == a.log.Len() {
		return nil
	}
	c := a.Draft(now)
	c.After, c.Back = a.agreed.Log, a.pieceFrom(a.agreed.Log.Len, a.log.Len())
	c.Drops = c.Back == nil
	return c
}

// pieceFrom leads past a gap or damage with a summary, and returns nil if it has none.
func (a *Authority) pieceFrom(from, until uint64) *Piece {
	limit := int(min(pieceEntries, until-from))
	if from >= a.log.First() {
		return &Piece{Entries: a.log.Entries(from, limit)}
	}
	entries, err := a.shelf.Entries(from, limit, a.log.Len())
	if err == nil {
		return &Piece{Entries: entries}
	}
	if errors.Is(err, ErrLost) {
		if summary, err := a.shelf.summaryAfter(from); err == nil {
			return &Piece{Summary: summary}
		}
	}
	return a.summaryPiece()
}

func (a *Authority) summaryPiece() *Piece {
	if a.summary == nil {
		return nil
	}
	return &Piece{Summary: a.summary}
}

// adopt makes the log go on from its first entries as a piece does. Whatever it holds in the piece's place was
// committed by an earlier group, and lost by this one.
func (a *Authority) adopt(after uint64, p *Piece) error {
	chainID, last := a.log.ChainID(), p.last()
	if last == nil {
		return nil
	}
	if held, err := a.holds(last.Ends(chainID)); held || err != nil {
		return err
	}
	if p.Summary != nil {
		return a.skipTo(after, p.Summary)
	}
	entries := p.Entries[slices.IndexFunc(p.Entries, func(e anchor.Entry) bool { return !a.IsKnownToHold(e.Ends(chainID)) }):]
	if err := a.dropFrom(entries[0].Index); err != nil {
		return err
	}
	entries, err := a.log.CheckExtension(a.verifier, entries)
	if err != nil {
		return err
	}
	if err := a.shelf.save(entries); err != nil {
		return err
	}
	a.log.Append(entries)
	if err := a.admit(entries); err != nil {
		return err
	}
	return a.summarize()
}

func (a *Authority) skipTo(after uint64, s *anchor.Summary) error {
	if s.Len() <= a.log.Len() || a.log.CheckSkip(s) != nil {
		if err := a.dropFrom(after); err != nil {
			return err
		}
	}
	from := a.log.Len()
	if err := a.log.CheckSummary(a.verifier, s); err != nil {
		return err
	}
	if err := a.skipGap(s); err != nil {
		return err
	}
	if err := a.shelf.saveGap(from, s); err != nil {
		return err
	}
	return a.saveStart()
}
