package service

import (
	"cmp"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/release"
)

// buildOf is zero for a validator that has not polled lately.
func (c *readers) buildOf(key chain.Key) release.Build {
	if !c.isUp(key) {
		return release.Build{}
	}
	return c.last[key].build
}

// Builds says what the validators run, the largest stake first. Only the leader knows.
func (s *Service) Builds() (builds []api.Build) {
	if s.turn == nil {
		return nil
	}
	places := map[release.Build]int{}
	for _, v := range s.signers().Members() {
		build := s.turn.readers.buildOf(v.Key)
		i, listed := places[build]
		if !listed {
			i, places[build] = len(builds), len(builds)
			builds = append(builds, api.Build{Release: build.Release, Protocol: uint64(build.Protocol)})
		}
		builds[i].Validators++
		builds[i].Stake += v.Stake
	}
	slices.SortStableFunc(builds, func(a, b api.Build) int { return cmp.Compare(b.Stake, a.Stake) })
	return builds
}
