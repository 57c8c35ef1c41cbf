package group

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"

	"harbor.example/kestrel/internal/base/disk"
)

// A trace is the end of the log that was last saved under a ticket. It is kept where no restore takes it back.
// It gives no vote. It only shows a founder that no ticket went further than its own log.
type trace struct {
	Ticket ticket `json:"ticket"`
	Group  ID     `json:"group"`
	Term   uint64 `json:"term"`
	Index  uint64 `json:"index"`
}

// A witness holds a member's trace. One that fails is given up, which costs only a longer roll call.
type witness struct {
	file disk.File
	log  *slog.Logger
}

func openWitness(cfg Config) (w *witness, last trace) {
	w = &witness{log: cfg.Log}
	if cfg.Witness == nil {
		return w, last
	}
	file, err := cfg.Witness.Open(fmt.Sprintf("trace-%s-%s", cfg.Chain, cfg.Name))
	if err != nil {
		w.warn(err)
		return w, last
	}
	w.file = file
	_ = binary.Read(io.NewSectionReader(file, 0, math.MaxInt64), binary.BigEndian, &last) // a failure leaves no trace
	return w, last
}

func (w *witness) tell(t trace) {
	if w.file == nil {
		return
	}
	if err := errors.Join(binary.Write(io.NewOffsetWriter(w.file, 0), binary.BigEndian, t), w.file.Sync()); err != nil {
		w.warn(errors.Join(err, w.file.Truncate(0), w.close()))
		w.file = nil
	}
}

func (w *witness) warn(err error) {
	w.log.Warn("this member goes on without its witness", "cause", err)
}

func (w *witness) close() error {
	if w.file == nil {
		return nil
	}
	return w.file.Close()
}

// holdsAllOfLastGroup reports that a quorum of that group's tickets has ended, none past this log. So the group
// committed nothing more, though a later one may have run elsewhere. This member must have left it.
func (m *Member) holdsAllOfLastGroup() bool {
	ended := map[ticket]bool{}
	note := func(t trace, present ticket) {
		isPast := cmp.Or(cmp.Compare(t.Term, m.log.termAt(m.log.last())), cmp.Compare(t.Index, m.log.last())) > 0
		ended[t.Ticket] = t.Ticket != present && t.Group == m.log.Group && !isPast
	}
	note(m.trace, m.ticket)
	for _, h := range m.hellos {
		note(h.Trace, h.Ticket)
	}
	for index := m.log.Hard.Commit; index <= m.log.last(); index++ {
		if !m.log.lineupAt(index).isQuorum(func(t ticket) bool { return ended[t] }) {
			return false
		}
	}
	return true
}
