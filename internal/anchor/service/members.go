package service

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/must"
)

// A seating compares the group's members with those that the log names, and knows which of them may hold the operator's token.
type seating struct {
	*member
	roster   group.Roster
	listed   listing
	operator authority.Token
}

// Seat implements group.Machine.
func (s *Service) Seat(roster group.Roster) error {
	s.seating.roster, s.replaying = roster, false
	s.notes.update()
	s.advance()
	return nil
}

// A listing is the log's newest roster, read once.
type listing struct {
	body []byte
	signedRoster
}

// A signedRoster is the body of a roster's fact. It is signed by itself, since a summary keeps only that body.
type signedRoster struct {
	group.Roster
	Key       chain.Key       `json:"key"`
	Signature chain.Signature `json:"signature"`
}

func digestOfRoster(chainID chain.Hash, roster group.Roster) chain.Hash {
	return chain.Digest("kestrel/members/v1", []chain.Hash{chainID, sha256.Sum256(must.Get(json.Marshal(roster)))})
}

// HearRoster takes the body of a roster's fact from anyone. A backup whose own members are gone can get no leader to take it back.
func (s *Service) HearRoster(body []byte) error {
	var shown signedRoster
	log := s.authority.Log()
	if json.Unmarshal(body, &shown) != nil || !slices.Contains(s.cfg.Keys.Publics(), shown.Key) ||
		!s.cfg.Verifier.Verify(chain.Claim{Key: shown.Key, Signature: shown.Signature, Digest: digestOfRoster(log.ChainID(), shown.Roster)}) {
		return api.Refuse(api.CodeBadRequest, "want the body of a members entry, signed by a key that this member holds")
	}
	// New homes must wait for one that has a log. And a version is a date, so one that the log has passed is of a second history.
	if len(s.cfg.Members()) > 0 && (log.Len() == 0 || chain.Time(shown.Version) > log.Time()) {
		shown.Hearsay = true
		s.port.Learn(shown.Roster)
	}
	return nil
}

// publishedRoster returns the log's newest, or that of a single anchor.
func (s *seating) publishedRoster() group.Roster {
	if body, _ := s.authority.Log().Fact(group.RosterKind); !bytes.Equal(body, s.listed.body) {
		if s.listed = (listing{body: body}); json.Unmarshal(body, &s.listed.signedRoster) != nil {
			s.listed.Roster = group.Alone()
		}
	}
	return s.listed.Roster
}

func (s *seating) learnRoster() {
	if _, found := s.authority.Log().Fact(group.RosterKind); found {
		s.port.Learn(s.publishedRoster())
	}
}

// lacksMembers reports that the group was formed without members that the log names. It is about to end.
func (s *seating) lacksMembers() bool { return s.publishedRoster().Version > s.roster.Version }

// lacksRoster reports that the group was formed on a posted list, which the validators have yet to hand back.
func (s *seating) lacksRoster() bool {
	return s.roster.Hearsay && s.publishedRoster().Version < s.roster.Version
}

// draftRoster logs the token's holders first, since only the old roster shows who has left.
func (s *seating) draftRoster() *authority.Change {
	if holders, isMore := s.tokenHolders(); isMore {
		return s.authority.Draft(s.now(), holders.Entry())
	}
	listed, key := s.publishedRoster(), s.authority.Key()
	isSigned := listed.Version == 0 || s.listed.Key == key.Public()
	if s.lacksMembers() || (listed.Version == s.roster.Version && slices.Equal(listed.Seats, s.roster.Seats) && isSigned) {
		return nil
	}
	signed := signedRoster{s.roster, key.Public(), key.Sign(digestOfRoster(s.authority.Log().ChainID(), s.roster))}
	return s.authority.Draft(s.now(), anchor.Entry{Fact: &anchor.Fact{Kind: group.RosterKind, Body: must.Get(json.Marshal(signed))}})
}

// A copying is the wait for a quorum of validators to save a roster's entry.
type copying struct {
	version uint64
	// entries counts those that surely hold it.
	entries uint64
	told    bool
}

// watchCopying tells the group once any roll call would bring its roster back.
func (s *seating) watchCopying() {
	c := &s.turn.copying
	if version := s.publishedRoster().Version; c.entries == 0 || c.version != version {
		*c = copying{version: version, entries: s.authority.Log().Len()}
	}
	if !c.told && (s.state.Stage == Alone || s.isClosed() || s.savedByQuorum() >= c.entries) {
		c.told = true
		s.port.Copied(c.version)
	}
}
