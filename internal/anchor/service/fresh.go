package service

// reads has callers share the group's checks of its leader, one at a time, since anyone may ask for one.
type reads struct {
	number uint64
	// asked wait for the check that is under way. Those that came after it began wait for the next.
	asked, waiting []func(error)
	// levelling wait only for the command in flight.
	levelling []func(error)
}

// Fresh calls done once this member is known to have led after the call, and has applied all that was committed by then.
// Only then may it say what the newest is, or that it lacks something: a leader that was cut off may have a successor.
func (s *Service) Fresh(done func(error)) {
	if s.turn == nil {
		done(ErrNotLeading)
		return
	}
	s.turn.reads.waiting = append(s.turn.reads.waiting, done)
	s.askForRead()
}

func (s *Service) askForRead() {
	if r := &s.turn.reads; len(r.asked) == 0 && len(r.waiting) > 0 {
		r.number, r.asked, r.waiting = r.number+1, r.waiting, nil
		s.port.Read(s.turn.id, r.number)
	}
}

// Confirm implements group.Machine.
func (s *Service) Confirm(read uint64) error {
	if s.turn == nil || read != s.turn.reads.number {
		return nil
	}
	asked := s.turn.reads.asked
	s.turn.reads.asked = nil
	s.askForRead()
	for _, done := range asked {
		done(nil)
	}
	return nil
}

// onceFresh ends a task that refuses its caller, and so has no commit to show that this member still leads.
func (s *Service) onceFresh(abandon func(error), tell func()) (*command, step) {
	s.Fresh(func(err error) {
		if err != nil {
			abandon(err)
		} else {
			tell()
		}
	})
	return nil, nil
}

// Level calls done once any command that is now in flight has landed. Followers may have published it already, so
// a reader that has seen it there would find the log shorter here. Unlike Fresh, it asks nobody.
func (s *Service) Level(done func(error)) {
	if s.turn == nil || s.turn.inFlight == nil {
		done(nil)
		return
	}
	s.turn.reads.levelling = append(s.turn.reads.levelling, done)
}

func (r *reads) endLevelling(err error) {
	levelling := r.levelling
	r.levelling = nil
	for _, done := range levelling {
		done(err)
	}
}
