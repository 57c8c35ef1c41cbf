package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

const (
	// MaxResets is how many of the latest resets are kept.
	MaxResets = 1000
	// MaxEvidence bounds the evidence kept, and MaxEvidenceEach one validator's
	// share, so that a liar can't crowd out the evidence against another.
	MaxEvidence     = 2048
	MaxEvidenceEach = 4

	incidentsName    = "incidents"
	incidentsVersion = 3
)

// incidentsFile is JSON, so that an operator can read it without a node.
type incidentsFile struct {
	Version int `json:"version"`
	// Checksum is the CRC-32C of Incidents, which is an incidentList. From version 3 it starts from the file's label.
	Checksum  uint32          `json:"checksum"`
	Incidents json.RawMessage `json:"incidents"`
}

type incidentList struct {
	Resets   []api.PastReset      `json:"resets"`
	Evidence []chain.Equivocation `json:"evidence"`
	// Displaced counts the cases that have made room for newer ones.
	Displaced int `json:"displaced,omitempty"`
}

// Incidents are the rare events that operators look back on.
type Incidents struct {
	dir     disk.Dir
	label   uint32
	mu      sync.Mutex
	list    incidentList
	unsaved bool
	damage  error
}

func openIncidents(dir disk.Dir, chainID chain.Hash) (*Incidents, error) {
	in := &Incidents{dir: dir, label: disk.Label(chainID, incidentsName)}
	var later error
	data, damage, err := disk.ReadEither(dir, incidentsName, func(data []byte) error {
		err := (&Incidents{label: in.label}).decode(data)
		if errors.Is(err, errLaterVersion) {
			later = err
		}
		return err
	})
	switch in.damage = damage; {
	case err != nil:
		return nil, err
	case data != nil:
		return in, in.decode(data)
	case later != nil:
		return nil, fmt.Errorf("read the file %q, which holds only past resets and evidence and can be moved away: %w", incidentsName, later)
	case damage != nil: // an operator may still read it
		if err := dir.Rename(incidentsName, incidentsName+".damaged"); !errors.Is(err, fs.ErrNotExist) {
			return in, err
		}
	}
	return in, nil
}

var errLaterVersion = errors.New("it is a later release's")

// Damage returns what Open met in the record of resets and evidence, for the operator's log.
func (in *Incidents) Damage() error { return in.damage }

func (in *Incidents) decode(data []byte) error {
	var file incidentsFile
	switch err := json.Unmarshal(data, &file); {
	case err != nil:
		return err
	case file.Version == 1 && file.Incidents == nil:
		in.unsaved = true // it has no checksum, and is saved again with one
		return json.Unmarshal(data, &in.list)
	case file.Version == 2 && file.Checksum == crc32.Checksum(file.Incidents, castagnoli):
		in.unsaved = true
	case file.Version > incidentsVersion:
		return fmt.Errorf("%w: it has version %d, and this program reads up to version %d", errLaterVersion, file.Version, incidentsVersion)
	case file.Version != incidentsVersion || file.Checksum != crc32.Update(in.label, castagnoli, file.Incidents):
		return fmt.Errorf("%w, or another chain's", ErrDamaged)
	}
	return json.Unmarshal(file.Incidents, &in.list)
}

// noteCarry completes the last reset's figures. All that a fork carries was rolled back,
// whether or not this node had seen it, and each such batch had a block of its own.
func (in *Incidents) noteCarry(fork chain.Fork, line *timeline) {
	in.mu.Lock()
	defer in.mu.Unlock()
	last := len(in.list.Resets) - 1
	if last < 0 || in.list.Resets[last].Fork != fork || in.list.Resets[last].FirstDiscarded <= line.base {
		return
	}
	reset := &in.list.Resets[last]
	checkpoint, head := line.block(reset.FirstDiscarded-1), line.head()
	if carried := head.payments - checkpoint.payments; carried > reset.Payments {
		reset.LastDiscarded = max(reset.LastDiscarded, reset.FirstDiscarded-1+chain.Height(head.tip.Seq-checkpoint.tip.Seq))
		reset.Payments, reset.Partial, in.unsaved = carried, true, true
	}
}

func (in *Incidents) addReset(reset api.PastReset) {
	in.mu.Lock()
	defer in.mu.Unlock()
	resets := in.list.Resets
	if len(resets) > 0 && resets[len(resets)-1].Fork >= reset.Fork {
		return // announced again after a restart
	}
	in.list.Resets, in.unsaved = append(resets[max(0, len(resets)+1-MaxResets):], reset), true
}

func (in *Incidents) addEvidence(evidence chain.Equivocation) (added bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	kept, against := in.list.Evidence, map[chain.Key]int{}
	for i := range kept {
		if kept[i].Validator == evidence.Validator && kept[i].First.Position == evidence.First.Position {
			return false
		}
		against[kept[i].Validator]++
	}
	kept = append(slices.Clip(kept), evidence) // a copy, since save may be reading the old one
	against[evidence.Validator]++
	// The oldest case against whoever has most makes room, so no offender is forgotten while another has two.
	if most := slices.Max(slices.Collect(maps.Values(against))); most > MaxEvidenceEach || len(kept) > MaxEvidence {
		oldest := slices.IndexFunc(kept, func(e chain.Equivocation) bool { return against[e.Validator] == most })
		kept = slices.Delete(kept, oldest, oldest+1)
		in.list.Displaced++
	}
	in.list.Evidence, in.unsaved = kept, true
	return true
}

func (in *Incidents) save() error {
	in.mu.Lock()
	list, unsaved := in.list, in.unsaved
	in.unsaved = false
	in.mu.Unlock()
	if !unsaved {
		return nil
	}
	text, err := json.Marshal(list)
	if err != nil {
		return err
	}
	file := incidentsFile{Version: incidentsVersion, Checksum: crc32.Update(in.label, castagnoli, text), Incidents: text}
	if text, err = json.Marshal(file); err != nil {
		return err
	}
	return disk.ReplaceTwice(in.dir, incidentsName, append(text, '\n'))
}

// Resets returns the resets that this node went through, oldest first.
func (in *Incidents) Resets() []api.PastReset {
	in.mu.Lock()
	defer in.mu.Unlock()
	return append([]api.PastReset{}, in.list.Resets...)
}

// Evidence returns the cases of double-signing that this node keeps, oldest first.
func (in *Incidents) Evidence() []chain.Equivocation {
	in.mu.Lock()
	defer in.mu.Unlock()
	return append([]chain.Equivocation{}, in.list.Evidence...)
}

// Cases counts all the double-signing that this node has seen, whether or not it still keeps the evidence.
func (in *Incidents) Cases() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.list.Evidence) + in.list.Displaced
}
