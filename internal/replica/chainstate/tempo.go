package chainstate

import (
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// tempoSpan is how far back from the head's batch the tempo is measured.
	tempoSpan = 2 * time.Second
	// quickestBlock bounds the tempo of a chain with no block interval.
	quickestBlock = 10 * time.Millisecond
)

// A Tempo is how many batches come in a second. It counts as at least one, since a block can take that long on any chain.
type Tempo uint64

// Quickest returns the highest that a block interval allows.
func Quickest(interval time.Duration) Tempo { return Tempo(time.Second / max(interval, quickestBlock)) }

// In returns how many batches a span of time brings.
func (t Tempo) In(span time.Duration) uint64 {
	return uint64(time.Duration(max(t, 1)) * span / time.Second)
}

// BlocksIn is In for heights.
func (t Tempo) BlocksIn(span time.Duration) chain.Height { return chain.Height(t.In(span)) }

// Tempo returns the one at the newest head whose batch was known.
func (s *State) Tempo() Tempo { return s.tempo }

// MeasureTempo goes by the batches' dates, since a node that catches up sees hours of them in a moment.
// Hostile dates can bunch them, but never beyond what the block interval allows.
func (s *State) MeasureTempo(interval time.Duration) {
	tip := s.batches[s.head.Tip.ID]
	if s.measured == s.head.Tip || !tip.Known() {
		return
	}
	var count uint64
	for b := tip; b.Known() && count < Quickest(interval).In(tempoSpan) && tip.Header.Time.Sub(b.Header.Time) < tempoSpan; b = s.batches[b.Header.Parent] {
		count++
	}
	const seconds = uint64(tempoSpan / time.Second)
	// It falls by one in two batches, or a single date that is far ahead would make every peer seem to trail.
	fallen := s.tempo - min(s.tempo, Tempo(max(tip.Header.Seq, s.measured.Seq)/2-s.measured.Seq/2))
	s.measured, s.tempo = s.head.Tip, max(Tempo((count+seconds-1)/seconds), min(fallen, Quickest(interval)))
}
