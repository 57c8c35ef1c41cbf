package service

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/group"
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
func (d *Desk) Builds() (builds []api.Build) {
	if d.turn == nil {
		return nil
	}
	places := map[release.Build]int{}
	for _, v := range d.Signers().Voters() {
		build := d.turn.readers.buildOf(v.Key)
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

func (c *readers) speaks(key chain.Key, version release.Protocol) bool {
	return c.isUp(key) && max(c.last[key].build.Protocol, release.FirstProtocol) >= version
}

// membersThat names those in touch that pass a test. One that is absent holds nothing up, and says what it lacks when it returns.
func (m *member) membersThat(test func(group.MemberStatus) bool) string {
	if m.cfg.Members == nil {
		return ""
	}
	var names []string
	for _, other := range m.cfg.Members() {
		if other.Role != group.Absent && test(other) {
			names = append(names, other.Name)
		}
	}
	return strings.Join(names, ", ")
}

// checkProtocol says why a version can't be switched on yet, which stops every build that lacks it.
func (m *member) checkProtocol(version release.Protocol) error {
	log := m.authority.Log()
	if log.Allows(version) {
		return nil
	}
	if behind := m.membersThat(func(other group.MemberStatus) bool { return other.Build.Protocol < version }); behind != "" || release.Newest() < version {
		return fmt.Errorf("protocol %d needs a later release at %s", version, cmp.Or(behind, "the anchor"))
	}
	for _, set := range []*chain.Set{m.Signers(), log.SetAt(log.RequiredNext()), log.SetAt(log.Registrations())} {
		if stake := set.StakeOf(func(key chain.Key) bool { return m.turn.readers.speaks(key, version) }); !set.IsQuorum(stake) {
			return fmt.Errorf("only a stake of %d in %d, of the present set or a coming one, is up with a release that speaks protocol %d", stake, set.Total(), version)
		}
	}
	if checkpoint := log.Checkpoint(); checkpoint.Fork < log.Fork() || checkpoint.Carrying {
		return errors.New("a reset is under way, and an older build may hold payments that it must carry")
	}
	return nil
}
