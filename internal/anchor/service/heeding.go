package service

import (
	"slices"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/group"
)

// heeding names the members that last ran a release which heeds logged refusals of deposits.
func (s *Service) heeding() (names []string) {
	if s.cfg.Members == nil {
		return nil
	}
	for _, m := range s.cfg.Members() {
		if !m.IsOfEarlierRelease() && (m.Role != group.Absent || slices.Contains(s.state.Heeding, m.Name)) {
			names = append(names, m.Name)
		}
	}
	return names
}

// checkHeeded must pass before a refusal is called final, since any member may come to lead.
func (s *Service) checkHeeded(refusal *api.Error) error {
	heeding := s.heeding()
	cause, _, _ := strings.Cut(refusal.Message, ";")
	for _, seat := range s.roster.Seats {
		if s.cfg.Members != nil && !slices.Contains(heeding, seat.Name) {
			return api.Refuse(api.CodeNotReady, "this deposit would be refused (%s), but %s may run an earlier release, which could yet credit it; start that member on this release, or remove it, and send the same call again", cause, seat.Name)
		}
	}
	return nil
}
