// Package blocklog keeps certificates and headers on disk, and tells the chain where each block's record is.
package blocklog

import (
	"encoding/binary"
	"log/slog"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
)

// A Record is a commit, a prevote quorum, an orphan's certificate, or with no step just the header of an anchored block.
type Record = chain.Certificate

// readingSize tells a reading of the clock, which is saved ahead of some records, from the records themselves.
const readingSize = 8

// Config is all that the log may touch.
type Config struct {
	ChainID      chain.Hash
	Dir          disk.Dir
	SegmentBytes int64
	Jobs         *jobs.Runner
	Chain        *chainstate.State
	Log          *slog.Logger
	// Now returns the time, or 0 until the anchor has borne it out.
	Now func() chain.Time
}

// A Log writes only on the Durable lane, which syncs each record before any later signature.
type Log struct {
	cfg    Config
	files  *reclog.Log
	latest chain.Time
	// fork and cursor are the highest of any record.
	fork   chain.Fork
	cursor uint64
	// hasGaps says that Open passed over damage.
	hasGaps bool
}

// New returns a Log that is not open yet.
func New(cfg Config) *Log { return &Log{cfg: cfg} }

// IsOpen reports that Open has succeeded. Until then the node has no chain but the genesis block.
func (l *Log) IsOpen() bool { return l.files != nil }

// Open passes each sound record to visit, oldest first. One that is damaged in both its copies leaves a gap, as a snapshot does.
func (l *Log) Open(visit func(reclog.Ref, *Record)) error {
	files, mended, passedOver, err := reclog.OpenWithCopies(l.cfg.Dir, reclog.Name{Chain: l.cfg.ChainID, Log: "blocks"}, l.cfg.SegmentBytes, func(ref reclog.Ref, data []byte) error {
		if len(data) == readingSize {
			l.latest = max(l.latest, chain.Time(binary.BigEndian.Uint64(data)))
			return nil
		}
		var record Record
		if err := codec.Decode(data, &record); err != nil {
			return err
		}
		l.note(&record)
		visit(ref, &record)
		return nil
	})
	for _, damage := range mended {
		l.cfg.Log.Warn("mended damaged blocks; check this machine's disk", "cause", damage)
	}
	l.hasGaps = len(passedOver) > 0
	for _, damage := range passedOver {
		l.cfg.Log.Warn("passed over damaged blocks; check this machine's disk", "cause", damage)
	}
	if err == nil {
		l.files = files
	}
	return err
}

func (l *Log) note(record *Record) {
	l.fork, l.cursor = max(l.fork, record.Header.Fork), max(l.cursor, record.Header.Cursor)
}

// HasGaps reports that Open passed over damage.
func (l *Log) HasGaps() bool { return l.hasGaps }

// Reach returns the highest fork and the highest cursor of any record.
func (l *Log) Reach() (chain.Fork, uint64) { return l.fork, l.cursor }

// Latest returns the latest time at which a record was saved. The clock may have fallen back since.
func (l *Log) Latest() chain.Time { return l.latest }

// Keep adds blocks to the chain, and saves them.
func (l *Log) Keep(records ...Record) {
	for _, record := range records {
		l.cfg.Chain.Keep(chainstate.Block{Header: record.Header, Certified: record.Step == chain.Precommit})
	}
	l.save(records, func(refs []reclog.Ref) {
		for i, record := range records {
			l.cfg.Chain.Saved(record.Header, refs[i])
		}
	})
}

// SaveAside saves a certificate that adds no block to the chain.
func (l *Log) SaveAside(cert *chain.Certificate) { l.PutBack([]Record{*cert}, func() {}) }

// PutBack saves records for the next start, and then calls done.
func (l *Log) PutBack(records []Record, done func()) {
	l.save(records, func([]reclog.Ref) { done() })
}

func (l *Log) save(records []Record, done func([]reclog.Ref)) {
	for i := range records {
		l.note(&records[i])
	}
	refs := make([]reclog.Ref, len(records))
	now := l.cfg.Now()
	l.latest = max(l.latest, now)
	l.cfg.Jobs.Run(jobs.Durable, "save blocks", func() error {
		_, err := l.files.Append(binary.BigEndian.AppendUint64(nil, uint64(now)))
		if err != nil {
			return err
		}
		for i := range records {
			refs[i], err = l.files.Append(codec.Encode(&records[i]))
			if err != nil {
				return err
			}
		}
		return l.files.Sync()
	}, func() { done(refs) })
}

// Commits returns a function, to be called off the loop, that reads up to limit commit certificates, and how many it will read.
func (l *Log) Commits(from chain.Height, limit int) (read func() ([]chain.Certificate, error), count int) {
	var refs []reclog.Ref
	for b, _ := l.cfg.Chain.Block(from); b.Saved && b.Certified && len(refs) < limit; b, _ = l.cfg.Chain.Block(b.Header.Height + 1) {
		refs = append(refs, b.Ref)
	}
	return func() ([]chain.Certificate, error) {
		certs := make([]chain.Certificate, len(refs))
		for i, ref := range refs {
			data, err := l.files.Read(ref)
			if err == nil {
				err = codec.Decode(data, &certs[i])
			}
			if err != nil {
				return nil, err
			}
		}
		return certs, nil
	}, len(refs)
}

// DropBefore deletes the segments before one. It first saves again some certificates that must outlive them.
func (l *Log) DropBefore(segment uint32, spared []*chain.Certificate) {
	if oldest, _ := l.files.Segments(); oldest < segment {
		for _, cert := range spared {
			l.SaveAside(cert)
		}
	}
	l.cfg.Jobs.Run(jobs.Durable, "prune blocks", func() error { return l.files.DropBefore(segment) }, nil)
}

// Close releases the files. The log may then be opened again.
func (l *Log) Close() error {
	files := l.files
	l.files = nil
	return files.Close()
}
