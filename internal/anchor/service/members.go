package service

import (
	"bytes"
	"encoding/json"
	"slices"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/must"
)

// Seat implements group.Machine.
func (s *Service) Seat(roster group.Roster) error {
	s.roster = roster
	s.advance()
	return nil
}

// A listing is the log's newest roster, read once.
type listing struct {
	body   []byte
	roster group.Roster
}

// publishedRoster returns the log's newest, or that of a single anchor.
func (s *Service) publishedRoster() group.Roster {
	if body, _ := s.authority.Log().Fact(group.RosterKind); !bytes.Equal(body, s.listed.body) {
		if s.listed = (listing{body: body}); json.Unmarshal(body, &s.listed.roster) != nil {
			s.listed.roster = group.Alone()
		}
	}
	return s.listed.roster
}

func (s *Service) learnRoster() {
	if _, found := s.authority.Log().Fact(group.RosterKind); found {
		s.port.Learn(s.publishedRoster())
	}
}

// lacksMembers reports that the group was formed without members that the log names. It is about to end.
func (s *Service) lacksMembers() bool { return s.publishedRoster().Version > s.roster.Version }

// draftRoster logs the token's holders first, since only the old roster shows who has left.
func (s *Service) draftRoster() *authority.Change {
	if holders, isMore := s.tokenHolders(); isMore {
		return s.authority.Draft(s.now(), holders.Entry())
	}
	if listed := s.publishedRoster(); s.lacksMembers() || (listed.Version == s.roster.Version && slices.Equal(listed.Seats, s.roster.Seats)) {
		return nil
	}
	return s.authority.Draft(s.now(), anchor.Entry{Fact: &anchor.Fact{Kind: group.RosterKind, Body: must.Get(json.Marshal(s.roster))}})
}

// A copying is the wait for a quorum of validators to save a roster's entry.
type copying struct {
	version uint64
	// entries counts those that surely hold it.
	entries uint64
	told    bool
}

// watchCopying tells the group once any roll call would bring its roster back.
func (s *Service) watchCopying() {
	c := &s.turn.copying
	if version := s.publishedRoster().Version; c.entries == 0 || c.version != version {
		*c = copying{version: version, entries: s.authority.Log().Len()}
	}
	if !c.told && (s.state.Stage == Alone || s.turn.readers.saved(s.signers()) >= c.entries) {
		c.told = true
		s.port.Copied(c.version)
	}
}
