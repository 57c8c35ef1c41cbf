package store

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"harbor.example/kestrel/internal/payments/ledger"
)

// A file of changes has edits for each run of accounts, then the sections that the files under it lack, then
// the usual trailer. Edits lead on from the snapshot before, but each file restates some runs, in turn: their edits lead
// on from the base. So older files can go, though nothing is ever written whole (journal/snapshots-of-changes.md).
//
// longestCycle is the most files of changes that a snapshot needs. Fewer would each restate more, and more would take more disk.
const longestCycle = 32

// A changeList is the part of a manifest that only a file of changes has.
type changeList struct {
	// Under names the files that it rests on, the base first.
	Under []string `json:"under"`
	// Turn counts the files since the base.
	Turn uint64 `json:"turn"`
	// Edits has four bytes for each run of accounts: twice the length of its edits, plus one if they restate it.
	Edits []byte `json:"edits"`
	// Spans has a byte for each ledger.Section, which is 1 if the file holds it.
	Spans []byte `json:"spans"`
}

// A placement says where a file has what it holds.
type placement struct {
	// editsAt has the offset of each run's edits, and then their end. It is empty in a whole file.
	editsAt    []int64
	sectionsAt map[ledger.Section]int64
	// bodyBytes is where the manifest starts.
	bodyBytes int64
}

func (m *manifest) place() (p placement, err error) {
	runs, c := m.runs(), m.Changes
	switch {
	case c == nil:
		p.bodyBytes = int64(m.Total) * ledger.AccountBytes
	case uint64(len(c.Edits)) != 4*runs.AccountRuns() || len(c.Spans) != len(runs.Sections()):
		return p, errors.New("its list of changes is not that of its ledger")
	default:
		p.editsAt = append(p.editsAt, 0)
		for entry := range slices.Chunk(c.Edits, 4) {
			p.bodyBytes += int64(binary.BigEndian.Uint32(entry) / 2)
			p.editsAt = append(p.editsAt, p.bodyBytes)
		}
	}
	p.sectionsAt = map[ledger.Section]int64{}
	for i, section := range runs.Sections() {
		if c == nil || c.Spans[i] == 1 {
			p.sectionsAt[section] = p.bodyBytes
			p.bodyBytes += section.Bytes()
		}
	}
	return p, nil
}

func (s *snapshotFile) editBytes(run uint64) int {
	if run+1 >= uint64(len(s.editsAt)) {
		return 0
	}
	return int(s.editsAt[run+1] - s.editsAt[run])
}

func (s *snapshotFile) restates(run uint64) bool {
	return s.editBytes(run) > 0 && binary.BigEndian.Uint32(s.Changes.Edits[4*run:])%2 == 1
}

func (s *snapshotFile) holds(section ledger.Section) bool {
	_, held := s.sectionsAt[section]
	return held
}

// A changeWriter writes the body of a file of changes.
type changeWriter struct {
	state  *ledger.State
	runs   ledger.Runs
	editor *ledger.Editor
	// under are the files that the new one rests on, and dropped the others that the snapshot before it did.
	under, dropped []*snapshotFile
	// A saved head has no cycle, since nothing rests on it.
	turn, cycle uint64
	// patched is set, in place of editor and cycle, if the file takes the place of one of the same state.
	patched *comparer

	inBase, inState []byte
}

// newChangeWriter leads on from a snapshot. With a cycle of 1, it trusts nothing but what it reads from the base and compares.
func newChangeWriter(before *snapshot, cycle uint64, state *ledger.State, runs ledger.Runs, changed *ledger.Marks) *changeWriter {
	w := &changeWriter{state: state, runs: runs, editor: state.Editor(int(before.Total), changed), turn: 1, cycle: min(cycle, runs.Count())}
	if before.Changes != nil {
		w.turn = before.Changes.Turn + 1
	}
	firstKept := max(len(before.files)-int(w.cycle)+1, 1)
	w.under, w.dropped = slices.Concat(before.files[:1], before.files[firstKept:]), before.files[1:firstKept]
	return w
}

// newPatchWriter writes a snapshot's own file again, and restates each run that does not read back as the state has it.
func newPatchWriter(of *snapshot, state *ledger.State) *changeWriter {
	return &changeWriter{state: state, runs: of.runs(), under: of.files[:len(of.files)-1], turn: of.Changes.Turn, patched: &comparer{snapshot: of, state: state}}
}

func (w *changeWriter) mustRestate(run uint64) bool {
	if w.patched != nil {
		return w.patched.restates(run) || w.patched.compare(run) != nil
	}
	if w.cycle == 0 {
		return false
	}
	return run%w.cycle == w.turn%w.cycle ||
		(slices.ContainsFunc(w.dropped, func(f *snapshotFile) bool { return f.editBytes(run) > 0 }) &&
			!slices.ContainsFunc(w.under, func(f *snapshotFile) bool { return f.restates(run) }))
}

func (w *changeWriter) restate(edits []byte, run uint64) []byte {
	w.inBase, _ = w.under[0].readAccounts(w.inBase, run) // what can't be read is written out in full
	w.inState = w.state.AppendRun(w.inState[:0], w.runs, run)
	return ledger.AppendEdits(edits, w.inBase, w.inState)
}

func (w *changeWriter) writeBody(out io.Writer) (*changeList, error) {
	list := &changeList{Turn: w.turn}
	for _, f := range w.under {
		list.Under = append(list.Under, f.name.String())
	}
	var edits []byte
	for run := range w.runs.AccountRuns() {
		restated := uint32(0)
		switch {
		case w.mustRestate(run):
			edits, restated = w.restate(edits[:0], run), 1
		case w.patched == nil:
			edits = w.editor.AppendEdits(edits[:0], w.runs, run)
		default:
			var err error
			if edits, err = w.patched.readInto(edits, w.patched.editsAt[run], w.patched.editBytes(run)); err != nil {
				return nil, err
			}
		}
		list.Edits = binary.BigEndian.AppendUint32(list.Edits, 2*uint32(len(edits))+restated)
		if _, err := out.Write(edits); err != nil {
			return nil, err
		}
	}
	return list, w.writeSections(out, list)
}

func (w *changeWriter) writeSections(out io.Writer, list *changeList) error {
	sections, inBefore := w.runs.Sections(), map[ledger.Section]bool{}
	list.Spans = make([]byte, len(sections))
	// A saved head is loaded over the state before it, which may have lost a chunk that an older file has and that has come back.
	for _, section := range w.under[len(w.under)-1].runs().Sections() {
		inBefore[section] = true
	}
	for i, section := range sections {
		holds, trusted := func(f *snapshotFile) bool { return f.holds(section) }, w.under
		if slices.ContainsFunc(w.dropped, holds) {
			trusted = w.under[1:] // the dropped file may have stood in for a damaged base
		}
		if w.cycle == 1 || !inBefore[section] || !slices.ContainsFunc(trusted, holds) {
			list.Spans[i] = 1
		}
	}
	for run, count := w.runs.AccountRuns(), w.runs.Count(); run < count && w.patched != nil; run++ {
		if section, i, _ := w.runs.InSection(run); w.patched.holds(section) || w.patched.compare(run) != nil {
			list.Spans[i] = 1
		}
	}
	for run, count := w.runs.AccountRuns(), w.runs.Count(); run < count; run++ {
		if _, i, _ := w.runs.InSection(run); list.Spans[i] == 1 {
			w.inState = w.state.AppendRun(w.inState[:0], w.runs, run)
			if _, err := out.Write(w.inState); err != nil {
				return err
			}
		}
	}
	return nil
}
