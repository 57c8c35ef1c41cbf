package drill

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"harbor.example/audit/record"
)

// A damage picks from a node's snapshot files, which are sorted from the base to the newest changes.
type damage struct {
	name    string
	pattern string
	pick    func(files []string) []string
}

var damages = []damage{
	{"every snapshot, but no copy", "snapshot-*[0-9]", slices.Clone[[]string]},
	{"the newest changes", "snapshot-*[0-9]", func(files []string) []string { return files[len(files)-1:] }},
	{"every snapshot and copy", "*snapshot-*[0-9]", slices.Clone[[]string]},
}

func (s *saboteur) damageSome(context.Context) error {
	return s.damageSnapshots(s.random.IntN(len(s.nodes)), damages[s.random.IntN(len(damages))])
}

// damageSnapshots restarts a node with one bit flipped in some of its snapshot files.
func (s *saboteur) damageSnapshots(victim int, d damage) error {
	node, from := s.nodes[victim], record.Now()
	node.kill()
	files, err := filepath.Glob(filepath.Join(node.home, "data", "books", d.pattern))
	kind := record.Killed
	if len(files) > 0 { // one that was just wiped has none
		kind = record.Damaged
		for _, file := range d.pick(files) {
			err = errors.Join(err, flipBit(file, s.random))
		}
	}
	s.r.Say("node %d is %s: %s, of %d files", victim, kind, d.name, len(files))
	defer s.r.Fault(kind, victim, from)
	return errors.Join(err, node.start())
}
