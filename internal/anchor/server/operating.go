package server

import (
	"errors"
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/reclog"
)

func (s *server) postToken(r *http.Request) (any, error) {
	var grant remote.Grant
	if err := readJSON(r, maxRequestBytes, "grant", &grant); err != nil {
		return nil, err
	}
	if grant.MaxStake == 0 || grant.MaxStake > chain.MaxStake {
		return nil, api.Refuse(api.CodeBadRequest, "the largest stake is %d, and must be from 1 to %d", grant.MaxStake, chain.MaxStake)
	}
	if err := s.withToken(func(a *authority.Authority, _ chain.Time) error { return asRefusal(a.CheckEligible(grant.Key)) }); err != nil {
		return nil, err
	}
	return remote.Granted{Token: s.tokenFor(grant)}, nil
}

// getCandidates is for the operator alone, since it shows which validators are down.
func (s *server) getCandidates(*http.Request) (any, error) {
	if err := s.withToken(func(*authority.Authority, chain.Time) error { return nil }); err != nil {
		return nil, err
	}
	var all []remote.Candidate
	for i, v := range s.latest.Load().log.Candidates() {
		c := remote.Candidate{Key: v.Key, Stake: v.Stake, Seated: i < s.genesis.MaxValidators}
		if s.readers.isUp(v.Key) {
			c.Up, c.Able = true, s.readers.of(v.Key).able
		} else if left := s.readers.voteLeft(v.Key); left > 0 {
			c.Up, c.VoteLapses = true, left.Milliseconds()
		}
		all = append(all, c)
	}
	return all, nil
}

func (s *server) postRemoval(r *http.Request) (any, error) {
	var removal remote.Removal
	if err := readJSON(r, maxRequestBytes, "removal", &removal); err != nil {
		return nil, err
	}
	var posted remote.Posted
	err := s.withToken(func(a *authority.Authority, now chain.Time) error {
		seq, err := a.Remove(now, removal.Key)
		if err != nil {
			return asRefusal(err)
		}
		posted = place(a.Log(), seq)
		s.log.Warn("the operator removed a key", "key", removal.Key, "registration", seq)
		return nil
	})
	return posted, err
}

func asRefusal(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, reclog.ErrDamaged) {
		return api.Refuse(api.CodeInternal, "%v", err)
	}
	return api.Refuse(api.CodeBadRegistration, "%v", err)
}
