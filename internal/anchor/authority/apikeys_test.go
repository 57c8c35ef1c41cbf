package authority

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/keys"
)

const revokedAt = chain.Time(1000)

func openForRevocations() (*anchortest.Chain, *Authority) {
	c := anchortest.New(4, 4, time.Hour)
	return c, must.Get(Open(c.Genesis, c.Anchor, keys.Verifier{}, disk.NewMemory(), revokedAt))
}

// revoke asks for so many marks at once, and returns how many entries that has added.
func revoke(a *Authority, server chain.Key, count int) int {
	var requests []Request
	for i := range count {
		requests = append(requests, Request{anchor.Request{Need: anchor.NeedRevocation, Key: server, Record: chain.Hash{byte(i), byte(i >> 8)}}})
	}
	before := a.log.Len()
	must.Do(a.Apply(a.Requests.DraftFor(revokedAt, append(requests, requests[0])...)))
	return int(a.log.Len() - before)
}

func TestARevocationIsLoggedOnceForItsServerAndOutlivesASummary(t *testing.T) {
	c, a := openForRevocations()
	server := keys.Generate().Public()
	if first, again := revoke(a, server, 2), revoke(a, server, 2); first != 2 || again != 0 {
		t.Errorf("it logged %d entries, and then %d", first, again)
	}
	for range 20 {
		c.Write(a.log, revokedAt, anchor.Entry{Proof: &c.Run(a.log, a.log.Checkpoint(), 0, 1)[0].Header})
	}
	joiner := anchor.NewLog(c.Genesis)
	must.Pass(t, joiner.StartFrom(a.log.Summarize(c.Anchor, anchor.Period{Batches: 6})))
	if own, others := joiner.RevokedAPIKeys(server), joiner.RevokedAPIKeys(c.Key(0).Public()); len(own) != 2 || len(others) > 0 {
		t.Errorf("the server has %d, and another %d", len(own), len(others))
	}
}

func TestARetiredKeyRevokesNothingForTheAnchor(t *testing.T) {
	c, a := openForRevocations()
	first, next := c.Anchor.Public(), keys.Generate()
	c.HandOver(a.log, revokedAt, next)
	for key, want := range map[chain.Key]int{first: 0, next.Public(): 1} {
		got := a.Requests.revocations([]Request{{anchor.Request{Need: anchor.NeedRevocation, Key: key}}})
		if len(got) != want || (want > 0 && got[0].Fact.Kind != anchor.Revocation(first, chain.Hash{}).Fact.Kind) {
			t.Errorf("got %d entries; want %d, under the first key", len(got), want)
		}
	}
}

// The first part is no bug.
func TestOpenStrangersCanUseUpTheRoomForFollowersRevokedAPIKeys(t *testing.T) {
	t.Parallel()
	c, a := openForRevocations()
	if logged := revoke(a, keys.Generate().Public(), openRevocations+1); logged != openRevocations {
		t.Fatalf("a stranger has had %d logged", logged)
	}
	for _, server := range []chain.Key{c.Key(0).Public(), c.Anchor.Public()} {
		if logged := revoke(a, server, reservedRevocations+1); logged != reservedRevocations {
			t.Fatalf("a validator or the anchor has then had %d logged", logged)
		}
	}
	var wrong error
	if revoke(a, keys.Generate().Public(), 1) == 0 {
		wrong = errors.New("a follower's revocation is not logged")
	}
	openbug.Expect(t, wrong)
}
