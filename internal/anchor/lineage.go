package anchor

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
)

// A Lineage names each token entry of a log, by the prefix that it ends. The anchor writes one first at every start,
// and only a start can begin a second history. So two logs with the same lineage hold the same entries.
type Lineage []Prefix

// MarshalBinary packs it, so that a decoder's limit on lists does not bound the number of starts.
func (l Lineage) MarshalBinary() ([]byte, error) {
	return binary.Append(nil, binary.BigEndian, []Prefix(l))
}

// UnmarshalBinary reads what MarshalBinary wrote.
func (l *Lineage) UnmarshalBinary(data []byte) error {
	*l = make(Lineage, len(data)/binary.Size(Prefix{}))
	_, err := binary.Decode(data, binary.BigEndian, []Prefix(*l))
	return err
}

// Within returns the lineage of a log's first entries.
func (l Lineage) Within(length uint64) Lineage {
	return l[:sort.Search(len(l), func(i int) bool { return l[i].Len > length })]
}

// Parts reports that two logs, each of at least some length, are of different histories by then.
func (l Lineage) Parts(other Lineage, length uint64) bool {
	return !slices.Equal(l.Within(length), other.Within(length))
}

// Parting returns the first start of this lineage that another lacks, by the index of its entry.
func (l Lineage) Parting(other Lineage) (index uint64, found bool) {
	for i, start := range l {
		if i == len(other) || other[i] != start {
			return start.Len - 1, true
		}
	}
	return 0, false
}

// HasStartedSince reports that the anchor has started, and so may have been restored, after it wrote an entry.
func (l *Log) HasStartedSince(index uint64) bool {
	return len(l.lineage.Within(index)) < len(l.lineage)
}

// LineageWith returns what Lineage would be after a run of entries.
func (l *Log) LineageWith(entries []Entry) Lineage {
	lineage := l.Lineage()
	for i := range entries {
		if e := &entries[i]; e.Token != nil && e.Index >= l.Len() {
			lineage = append(lineage, Prefix{e.Index + 1, e.Hash(l.chainID)})
		}
	}
	return lineage
}

// Lineage returns that of the log which a checked summary stands for.
func (s *Summary) Lineage() (Lineage, error) {
	f, err := s.unfold()
	return f.Lineage, err
}

// CheckSkip checks that a summary past the log extends it, when the entries between them are lost.
func (l *Log) CheckSkip(s *Summary) error {
	lineage, err := s.Lineage()
	switch {
	case err != nil || l.Len() == 0:
		return err
	case l.Lineage().Parts(lineage, l.Len()):
		return fmt.Errorf("%w (the summary at entry %d is of another history)", ErrDiverged, s.Last.Index)
	// Earlier releases marked no start. But a second history is signed after the first has ended, and so after its summaries.
	case len(l.lineage) == 0 && l.entries[len(l.entries)-1].Time > s.Last.Time:
		return fmt.Errorf("%w (entry %d is newer than a summary's entry %d)", ErrDiverged, l.Len()-1, s.Last.Index)
	}
	return nil
}
