package startup

// An earlier release's signing record has no imprint, so only the anchor can tell it from a copy made before
// the upgrade. A key takes such a record over once, by an entry in the log, and signs nothing with it until then.
type inheritance struct {
	// open says that the record is still to be taken over, and checked that a fresh log had no such entry.
	open, checked bool
}

func (m *Machine) stepInheritance(v *View) {
	h := &m.inheritance
	if !h.open || !v.Fresh {
		return
	}
	if !h.checked && m.cfg.Upgraded() {
		m.cfg.Log.Warn("the signing record is a copy from before the upgrade, and counts as lost")
		m.marks.Recovering, m.marks.LostData = true, true
	}
	h.checked = true
	if !m.cfg.AwaitsUpgrade() {
		h.open, m.out.Adopt = false, true
	}
}
