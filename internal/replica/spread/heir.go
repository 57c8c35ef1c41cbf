package spread

// The heir of a height is its first proposer that could take its turn. While those before it are being waited for, it sends
// the offers that pile up, and voters check them. Nobody executes them before its round. See journal/heirs.md.

// heirsTurn returns that turn, and whether it is still to come.
func (c *Config) heirsTurn() (_ turnName, coming bool) {
	present := c.Turns.Present()
	heir := c.firstUp(present)
	return heir, heir.at != present
}

// PartAsHeir returns a job that cuts a part for this node's later round, or nil. The ledger's head must be at the parent.
func (s *Streamer) PartAsHeir(batch Batch, planner func() Planner) SendJob {
	if s.tray.held < min(checkAtOnce, s.leastPart()) || !s.mayGoAhead() {
		return nil
	}
	heir, coming := s.heirsTurn()
	if !coming || heir.proposer != s.Self || s.tray.waiting+s.tray.unread(heir.at) < min(checkAtOnce, s.leastPart()) {
		return nil
	}
	s.present() // which lets go of a turn that has passed
	if s.ahead == nil {
		s.ahead = &streamTurn{naming: naming{at: heir.at}, inheritBy: s.Clock.Now().Add(streamSilence)}
	}
	if t := s.ahead; t.at == heir.at && s.mayInherit(t) && s.Clock.Reached(t.sentAt.Add(streamEvery)) {
		return s.cut(t, batch, planner, false)
	}
	return nil
}

// mayInherit gives up parts that have waited long, since their payments may have been cancelled meanwhile.
func (s *Streamer) mayInherit(t *streamTurn) bool { return s.Clock.Now() < t.inheritBy }

// CheckHeir returns a job that checks some signatures of the heir's parts, or nil.
func (r *Receiver) CheckHeir() Job {
	present := r.Turns.Present()
	for _, s := range r.streams {
		if s.at.Height != present.Height || s.at.Round <= present.Round {
			continue
		}
		if heir, _ := r.heirsTurn(); heir.at == s.at {
			return r.checkEarly(s)
		}
	}
	return nil
}
