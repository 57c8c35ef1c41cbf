package startup

import "time"

// voidsLinger bounds how often voids that come and go can have the record synced.
const voidsLinger = 5 * time.Second

// markVoids tells the next start whether it must wait for notices.
func (m *Machine) markVoids(v *View) {
	if !v.NoVoids {
		m.voidsAt = v.Now
	}
	m.marks.NoVoids = v.Now.Sub(m.voidsAt) >= voidsLinger
}
