package main

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/internal/lab/load"
)

// A run is all that its machines left. It takes their clocks to agree, and the chain to have had no reset.
type run struct {
	nodes, members []*process
	stake          float64
	records        []*load.Record
	// blocks are those of the chosen time that brought a fresh batch in their first round.
	blocks map[uint64]block
	// laterRounds counts the others with a batch.
	laterRounds int
}

type block struct {
	height, seq uint64
	// cut is when its proposer stopped taking payments.
	cut time.Time
}

func readRun(dir string, from, to time.Duration) (*run, error) {
	r, processes := &run{blocks: map[uint64]block{}}, map[string]*process{}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		name, kind, _ := strings.Cut(entry.Name(), ".")
		p := cmp.Or(processes[name], &process{name: name, steps: map[string][]moment{}})
		switch kind {
		case "log", "log.gz":
			processes[name] = p
			return readLog(path, p)
		case "samples":
			processes[name] = p
			return readSamples(path, p)
		case "rec":
			record, err := load.Open(path)
			r.records = append(r.records, record)
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(processes)) {
		if p := processes[name]; strings.HasPrefix(name, "anchor") {
			r.members = append(r.members, p)
		} else if p.stake() > 0 {
			r.nodes, r.stake = append(r.nodes, p), r.stake+p.stake()
		}
	}
	if len(r.records) == 0 || len(r.nodes) == 0 {
		return nil, errors.New("the folder needs the load's records, and the validators' logs and samples")
	}
	first := r.records[0]
	end, _ := first.Plan.Due(first.Sent - 1)
	r.findBlocks(first.Start.Add(from), first.Start.Add(min(to, end)))
	if len(r.blocks) == 0 {
		return nil, errors.New("the logs show no batch in that time; they need the level debug and the format json")
	}
	return r, nil
}

func (r *run) findBlocks(from, to time.Time) {
	witness := slices.MaxFunc(r.nodes, func(a, b *process) int { return len(a.commits) - len(b.commits) })
	for i, commit := range witness.commits {
		if i == 0 || commit.Tip == witness.commits[i-1].Tip || commit.Time.Before(from) || commit.Time.After(to) {
			continue
		}
		if commit.Round > 0 {
			r.laterRounds++
			continue
		}
		for _, p := range r.nodes {
			if cut, exactly := p.reached("batch due", commit.Tip); exactly {
				r.blocks[commit.Height] = block{commit.Height, commit.Tip, cut}
			}
		}
	}
}

// An arrival is how long after a block's cut a process had taken one of its steps.
type arrival struct {
	*process
	after time.Duration
}

// arrivals lists who took one of some steps, earliest first. One who skipped them counts from when it took a later block's.
func (b block) arrivals(among []*process, steps ...string) (all []arrival) {
	for _, p := range among {
		after := load.Never
		for _, step := range steps {
			number := b.height
			if strings.HasPrefix(step, "batch") {
				number = b.seq
			}
			if at, _ := p.reached(step, number); !at.IsZero() {
				after = min(after, at.Sub(b.cut))
			}
		}
		if after != load.Never {
			all = append(all, arrival{p, after})
		}
	}
	slices.SortFunc(all, func(a, b arrival) int { return cmp.Compare(a.after, b.after) })
	return all
}

// quorum returns when over two-thirds of the stake had arrived.
func (r *run) quorum(all []arrival) time.Duration {
	held := 0.0
	for _, a := range all {
		if held += a.stake(); held*3 > r.stake*2 {
			return a.after
		}
	}
	return load.Never
}
