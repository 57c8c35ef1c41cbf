package authority

import (
	"slices"
	"sync"

	"harbor.example/kestrel/internal/anchor"
)

// Every summary holds every revocation, in about 120 bytes, and anyone can make a follower's key. So the first
// openRevocations are anyone's. Past those, the anchor and each key with stake may still come to reservedRevocations.
const (
	openRevocations     = 4096
	reservedRevocations = 64
	mostRevocations     = 3 * openRevocations
)

// revocations returns the entries for those requests to log a revoked API key that are new, and have room.
func (rs *Requests) revocations(requests []Request) (entries []anchor.Entry) {
	logged := sync.OnceValue(rs.log.Revocations)
	for _, request := range requests {
		r, server := request.checked, request.checked.Key
		// A thief of a retired key may have the members' file of API keys too.
		isAnchors := r.Key == rs.log.Keys().Current()
		if r.Need != anchor.NeedRevocation || (r.Key == rs.genesis.Anchor && !isAnchors) {
			continue
		}
		if isAnchors {
			server = rs.genesis.Anchor
		}
		e := anchor.Revocation(server, r.Record)
		if _, found := rs.log.Fact(e.Fact.Kind); found || slices.ContainsFunc(entries, func(other anchor.Entry) bool { return other.Fact.Kind == e.Fact.Kind }) {
			continue
		}
		// A server sends one at a time, so the drafted entries count against any server's reserve.
		all, isKnown := logged()+len(entries), isAnchors || rs.log.HasStake(server)
		if all < openRevocations || (isKnown && all < mostRevocations && len(rs.log.RevokedAPIKeys(server))+len(entries) < reservedRevocations) {
			entries = append(entries, e)
		}
	}
	return entries
}
