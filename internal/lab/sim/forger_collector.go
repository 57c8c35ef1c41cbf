package sim

import (
	"slices"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
)

// spoilBundle plays a hostile collector, which loses a bundle, holds it back, leaves a vote out or forges one.
func (f forger) spoilBundle(m *wire.Message) {
	bundle := *m.Collection
	m.Collection, bundle.Sheets = &bundle, slices.Clone(bundle.Sheets)
	switch trick := f.w.dice.IntN(20); {
	case trick < 5:
		late := wire.About(&bundle)
		f.p.later(f.w.dice.span(0, 3*time.Second), func() { f.w.transmit(f.p, pick(f.w.dice, f.w.nodes...), late) })
		m.Collection = nil
	case trick < 10 || len(bundle.Sheets) == 0:
		m.Collection = nil
	case trick < 19:
		bundle.Sheets[0] = bundle.Sheets[0].From(min(1, bundle.Sheets[0].Len()))
	default:
		bundle.Sheets[0].Value = f.w.dice.hash()
	}
}
