package history

import (
	"encoding/json"
	"fmt"
	"io"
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
	incidentsVersion = 1
)

// incidentsFile is JSON, so that an operator can read it without a node.
type incidentsFile struct {
	Version  int                  `json:"version"`
	Resets   []api.PastReset      `json:"resets"`
	Evidence []chain.Equivocation `json:"evidence"`
}

// incidents are the rare events that operators look back on.
type incidents struct {
	dir     disk.Dir
	mu      sync.Mutex
	file    incidentsFile
	unsaved bool
}

func openIncidents(dir disk.Dir) (*incidents, error) {
	in := &incidents{dir: dir, file: incidentsFile{Version: incidentsVersion}}
	names, err := dir.List()
	if err != nil || !slices.Contains(names, incidentsName) {
		return in, err
	}
	data, err := disk.ReadAll(dir, incidentsName)
	if err == nil {
		err = json.Unmarshal(data, &in.file)
	}
	if err == nil && in.file.Version != incidentsVersion {
		err = fmt.Errorf("it has version %d, and this program reads version %d", in.file.Version, incidentsVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("read the file %q, which holds only past resets and evidence and can be moved away: %w", incidentsName, err)
	}
	return in, nil
}

func (in *incidents) addReset(reset api.PastReset) {
	in.mu.Lock()
	defer in.mu.Unlock()
	resets := in.file.Resets
	if len(resets) > 0 && resets[len(resets)-1].Fork >= reset.Fork {
		return // announced again after a restart
	}
	in.file.Resets, in.unsaved = append(resets[max(0, len(resets)+1-MaxResets):], reset), true
}

func (in *incidents) addEvidence(evidence chain.Equivocation) (added bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	against := 0
	for i := range in.file.Evidence {
		if kept := &in.file.Evidence[i]; kept.Validator == evidence.Validator {
			if against++; against == MaxEvidenceEach || kept.First.Position == evidence.First.Position {
				return false
			}
		}
	}
	if len(in.file.Evidence) >= MaxEvidence {
		return false
	}
	in.file.Evidence, in.unsaved = append(in.file.Evidence, evidence), true
	return true
}

func (in *incidents) save() error {
	in.mu.Lock()
	file, unsaved := in.file, in.unsaved
	in.unsaved = false
	in.mu.Unlock()
	if !unsaved {
		return nil
	}
	return disk.Replace(in.dir, incidentsName, func(w io.Writer) error { return json.NewEncoder(w).Encode(file) })
}

// Resets returns the resets that this node went through, oldest first.
func (h *History) Resets() []api.PastReset {
	h.incidents.mu.Lock()
	defer h.incidents.mu.Unlock()
	return append([]api.PastReset{}, h.incidents.file.Resets...)
}

// Evidence returns the double-signing that this node has seen, oldest first.
func (h *History) Evidence() []chain.Equivocation {
	h.incidents.mu.Lock()
	defer h.incidents.mu.Unlock()
	return append([]chain.Equivocation{}, h.incidents.file.Evidence...)
}
