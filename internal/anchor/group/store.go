package group

import (
	"errors"
	"fmt"
	"log/slog"

	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
)

const (
	logName = "raft"
	// segmentBytes is never reached in practice, since each whole log begins a segment.
	segmentBytes = 1 << 30
)

// A Write is a change that a Member needs on disk. It holds at most one of Whole and Update.
type Write struct {
	// Promised is the highest number of a group that the member has agreed to found.
	Promised uint64   `json:"promised"`
	Whole    *raftLog `json:"whole,omitempty"`
	Update   *update  `json:"update,omitempty"`
}

// A Store keeps a member's Raft log on disk.
type Store struct {
	records *reclog.Log
}

// stored is what a start finds.
type stored struct {
	log      raftLog
	promised uint64
}

func openStore(cfg Config) (*Store, stored, error) {
	s := new(Store)
	found, err := s.load(cfg)
	if errors.Is(err, reclog.ErrDamaged) {
		cfg.Log.Warn("the group's log is damaged, so this member goes on as if it had none", "error", err)
		if err = empty(cfg.Dir); err == nil {
			found, err = s.load(cfg)
		}
	}
	if err != nil {
		return nil, stored{}, fmt.Errorf("open the group's log: %w", err)
	}
	return s, found, nil
}

// NewestRoster returns that of a stopped member's settings or disk, committed or not.
func NewestRoster(cfg Config) (Roster, error) {
	cfg.Log = slog.New(slog.DiscardHandler)
	s, found, err := openStore(cfg)
	if err != nil {
		return Roster{}, err
	}
	return newer(cfg.Roster, found.log.newest()), s.Close()
}

func (s *Store) load(cfg Config) (found stored, err error) {
	s.records, err = reclog.Open(cfg.Dir, reclog.Name{Chain: cfg.Chain, Log: logName}, segmentBytes, func(_ reclog.Ref, record []byte) error {
		if err := found.replay(record); err != nil {
			return fmt.Errorf("%w: %w", reclog.ErrDamaged, err)
		}
		return nil
	})
	return found, err
}

func (s *stored) replay(record []byte) error {
	var w Write
	if err := codec.Decode(record, &w); err != nil {
		return err
	}
	s.promised = w.Promised
	switch {
	case w.Whole != nil:
		s.log = *w.Whole
	case w.Update != nil && s.log.isEmpty():
		return errors.New("entries come before any base")
	case w.Update != nil:
		return s.log.update(w.Update)
	}
	return nil
}

func empty(dir disk.Dir) error {
	names, err := dir.List()
	for _, name := range names {
		err = errors.Join(err, dir.Remove(name))
	}
	return err
}

// Save makes writes durable, in order and with one sync. After an error the Store must not be used.
func (s *Store) Save(writes []Write) error {
	if err := s.save(writes); err != nil {
		return fmt.Errorf("save the group's log: %w", err)
	}
	return nil
}

func (s *Store) save(writes []Write) error {
	if len(writes) == 0 {
		return nil
	}
	var needed uint32
	for i := range writes {
		if writes[i].Whole != nil {
			s.records.EndSegment(1)
		}
		ref, err := s.records.Append(codec.Encode(&writes[i]))
		if err != nil {
			return err
		}
		if writes[i].Whole != nil {
			needed = ref.Segment
		}
	}
	if err := s.records.Sync(); err != nil {
		return err
	}
	return s.records.DropBefore(needed)
}

// Close releases the files.
func (s *Store) Close() error { return s.records.Close() }
