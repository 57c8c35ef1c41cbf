package sim

// A schedule has the choices that make up a run's faults.
type schedule struct {
	// Faults strike at their times from the start, and Aimed ones follow the forced reset.
	Faults []choices `toml:"faults,inline,multiline"`
	Aimed  []choices `toml:"aimed_at_the_reset,inline,multiline"`
	Reset  choices   `toml:"reset,inline"`
	Heal   choices   `toml:"heal,inline"`
}

// A scheduler notes a run's schedule, and follows a saved one if there is one.
type scheduler struct {
	saved, made schedule
	// replays means that the saved faults are the only ones.
	replays     bool
	reset, heal chooser
}

func newScheduler(saved *schedule) (s scheduler) {
	if saved != nil {
		s.saved, s.replays = *saved, true
	}
	s.reset, s.heal = following(s.saved.Reset), following(s.saved.Heal)
	s.made.Reset, s.made.Heal = s.reset.made, s.heal.made
	return s
}

// next returns the chooser of the fault after those made. It reports false once the saved ones have all struck.
func (s *scheduler) next(saved, made []choices) (c chooser, strikes bool) {
	if len(made) < len(saved) {
		return following(saved[len(made)]), true
	}
	return following(nil), !s.replays
}
