// Package archives knows how far each of the chain's archives has got, so that a node can keep what one has yet to take.
// An archive may come back anywhere in the tree, so every node passes the marks on. journal/archives-hold-pruning.md has the design.
package archives

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/jobs"
)

const (
	// tellEvery is how often marks are sent on and saved. A stale one only keeps more.
	tellEvery = 5 * time.Second
	mostMarks = 32
)

// Config is all that the package may touch.
type Config struct {
	ChainID  chain.Hash
	Key      statement.Key
	Verifier chain.Verifier
	Clock    *alarm.Alarm
	Jobs     *jobs.Runner
	Dir      disk.Dir
	Log      *slog.Logger
	// Own returns the batches that this node's archive has since its newest gap. It is nil unless the node keeps one.
	Own func() (after, through uint64)
	// Kept returns the newest batch that this node has let go, and the newest that it knows of.
	Kept func() (after, through uint64)
	// Tell sends to every linked peer.
	Tell func(*wire.Message)
}

// Marks has the newest mark of each archive that this node could be of use to.
type Marks struct {
	cfg         Config
	list, saved []wire.ArchiveMark
	// heard are the peers whose marks have been checked since toldAt.
	heard  map[chain.Key]bool
	toldAt chain.Time
	saving bool
}

// Open goes on without the saved marks if those are damaged, since peers repeat theirs.
func Open(cfg Config) *Marks {
	m := &Marks{cfg: cfg, heard: map[chain.Key]bool{}}
	marks, err := readMarks(cfg.Dir)
	if err != nil {
		cfg.Log.Warn("could not read how far the archives have got", "cause", err)
	}
	for _, mark := range m.sound(marks) {
		if len(m.list) < mostMarks && !slices.ContainsFunc(m.list, func(known wire.ArchiveMark) bool { return known.Key == mark.Key }) {
			m.list = append(m.list, mark)
		}
	}
	m.saved = slices.Clone(m.list)
	return m
}

func (m *Marks) sound(marks []wire.ArchiveMark) []wire.ArchiveMark {
	return slices.DeleteFunc(marks, func(mark wire.ArchiveMark) bool {
		hasGapsRight := mark.After == 0
		if mark.TellsOfGaps() {
			hasGapsRight = m.cfg.Verifier.Verify(mark.GapClaim(m.cfg.ChainID))
		}
		return !hasGapsRight || !m.cfg.Verifier.Verify(mark.Claim(m.cfg.ChainID))
	})
}

// Least returns the newest batch up to which every archive has all that this node keeps. Keys are free, so a full list may have shut a true one out.
func (m *Marks) Least() uint64 {
	if len(m.list) == mostMarks {
		return 0
	}
	least := uint64(math.MaxUint64)
	oldest, _ := m.cfg.Kept()
	for _, mark := range m.list {
		if oldest < mark.After {
			return 0 // this node can help to fill a gap
		}
		least = min(least, mark.Taken)
	}
	return least
}

// Hear takes a peer's marks, but checks no more than an honest peer sends.
func (m *Marks) Hear(from chain.Key, marks []wire.ArchiveMark) {
	if len(marks) == 0 || len(marks) > mostMarks || m.heard[from] {
		return
	}
	m.heard[from] = true
	news := slices.DeleteFunc(slices.Clone(marks), m.isStale)
	if len(news) == 0 {
		return
	}
	m.cfg.Jobs.Beside(func() func() {
		news = m.sound(news)
		return func() {
			for _, mark := range news {
				m.add(mark)
			}
		}
	})
}

// isOutside takes an archive for retired once it has lost more of this node's history than is left.
// It is true of a mark from the future too, which would keep its place in the list for good.
func (m *Marks) isOutside(mark wire.ArchiveMark) bool {
	after, through := m.cfg.Kept()
	return mark.Taken > through || mark.After > mark.Taken || mark.Taken+through < 2*after
}

func (m *Marks) isStale(mark wire.ArchiveMark) bool {
	return m.isOutside(mark) || slices.ContainsFunc(m.list, func(known wire.ArchiveMark) bool { return known.Key == mark.Key && !replaces(mark, known) })
}

// replaces prefers a mark that tells of gaps however old it is, since any peer can take that part off a newer one.
func replaces(mark, known wire.ArchiveMark) bool {
	if mark.TellsOfGaps() != known.TellsOfGaps() {
		return mark.TellsOfGaps()
	}
	return mark.Taken > known.Taken || (mark.Taken == known.Taken && mark.After < known.After)
}

func (m *Marks) add(mark wire.ArchiveMark) {
	switch i := slices.IndexFunc(m.list, func(known wire.ArchiveMark) bool { return known.Key == mark.Key }); {
	case m.isStale(mark):
	case i >= 0:
		m.list[i] = mark
	case len(m.list) < mostMarks:
		m.list, m.toldAt = append(m.list, mark), 0 // or pruning could outrun it on its way
	}
}

// Step sends and saves the marks when that is due.
func (m *Marks) Step() {
	if (m.cfg.Own == nil && len(m.list)+len(m.heard) == 0) || !m.cfg.Clock.Every(&m.toldAt, tellEvery) {
		return
	}
	clear(m.heard)
	m.list = slices.DeleteFunc(m.list, m.isOutside)
	if m.cfg.Own == nil {
		m.tell()
		return
	}
	own := wire.ArchiveMark{Key: m.cfg.Key.Public()}
	own.After, own.Taken = m.cfg.Own()
	m.cfg.Key.Later(own.Statement(m.cfg.ChainID), func(signature chain.Signature) { own.Signature = signature })
	m.cfg.Key.Later(own.GapStatement(m.cfg.ChainID), func(signature chain.Signature) {
		own.GapSignature = signature
		if own.Signature != (chain.Signature{}) {
			m.add(own)
		}
	})
	m.cfg.Key.AfterSigning(m.tell)
}

func (m *Marks) tell() {
	if len(m.list) > 0 {
		m.cfg.Tell(wire.About(wire.Archives(slices.Clone(m.list))))
	}
	m.save()
}

func (m *Marks) save() {
	if m.saving || slices.Equal(m.list, m.saved) {
		return
	}
	m.saving = true
	marks := slices.Clone(m.list)
	var failure error
	m.cfg.Jobs.Run(jobs.Saving, "save the archives' marks", func() error {
		failure = writeMarks(m.cfg.Dir, marks)
		return nil
	}, func() {
		m.saving = false
		if failure == nil {
			m.saved = marks
		} else {
			m.cfg.Log.Warn("could not save how far the archives have got", "cause", failure)
		}
	})
}
