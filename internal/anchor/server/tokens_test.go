package server_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func (s *site) wantRefusal(code api.Code, cause string) func(any, error) {
	return func(_ any, err error) {
		s.Helper()
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != code || !strings.Contains(refusal.Message, cause) {
			s.Errorf("got %v, want %s with %q", err, code, cause)
		}
	}
}

func TestATokenIsGoodForOneKeyAndALargestStake(t *testing.T) {
	s, ctx := newSite(t, time.Minute), t.Context()
	grant := remote.Grant{Key: s.Key(4).Public(), MaxStake: 100}
	mine := must.Get(s.client.Admit(ctx, token, grant))
	elsewhere := newSite(t, time.Hour)

	must.Get(s.client.Candidates(ctx, mine))
	s.wantRefusal(api.CodeUnauthorized, "kestrel admit")(s.client.Candidates(ctx, "wrong"))
	s.wantRefusal(api.CodeUnauthorized, "up to 100, not 101")(s.client.Register(ctx, s.Registration(4, 101, 0), mine))
	s.wantRefusal(api.CodeUnauthorized, "is for key")(s.client.Register(ctx, s.Registration(5, 1, 0), mine))
	s.wantRefusal(api.CodeUnauthorized, "is for key")(s.client.RegisterAll(ctx, []chain.Registration{s.Registration(4, 1, 0), s.Registration(5, 1, 0)}, mine))
	for _, wrong := range []string{
		"", "AN OLD SHARED TOKEN OF SOME LENGTH", mine[:len(mine)-1], strings.Replace(mine, "-100-", "-900-", 1),
		fmt.Sprint(s.Key(5).Public(), mine[64:]), must.Get(elsewhere.client.Admit(ctx, token, grant)),
	} {
		s.wantRefusal(api.CodeUnauthorized, "kestrel admit")(s.client.Register(ctx, s.Registration(4, 1, 0), wrong))
	}
	s.wantRefusal(api.CodeUnauthorized, "operator's token")(s.client.Admit(ctx, mine, grant))
	s.wantRefusal(api.CodeUnauthorized, "operator's token")(s.client.Remove(ctx, mine, s.Key(0).Public()))
	s.wantRefusal(api.CodeBadRequest, "from 1 to")(s.client.Admit(ctx, token, remote.Grant{Key: grant.Key}))
	s.wantRefusal(api.CodeBadRegistration, "missing")(s.client.Admit(ctx, token, remote.Grant{MaxStake: 1}))
	if posted := s.status().Registrations.Posted; posted != 0 {
		t.Fatalf("refused calls posted %d registrations", posted)
	}
	for nonce, stake := range []chain.Stake{100, 0, 7} {
		must.Get(s.client.Register(ctx, s.Registration(4, stake, uint64(nonce)), " "+mine+"\r\n"))
	}
}

func TestRemovalRevokesTheToken(t *testing.T) {
	s, ctx := newSite(t, time.Minute), t.Context()
	grant := remote.Grant{Key: s.Key(4).Public(), MaxStake: 100}
	mine := must.Get(s.client.Admit(ctx, token, grant))
	must.Get(s.client.Register(ctx, s.Registration(4, 100, 0), mine))
	if posted := must.Get(s.client.Remove(ctx, token, grant.Key)); posted.Seq != 1 || posted.DueEpoch != 1 {
		t.Errorf("the removal is posted as %+v", posted)
	}
	s.wantRefusal(api.CodeBadRegistration, "was removed")(s.client.Register(ctx, s.Registration(4, 100, 2), mine))
	s.wantRefusal(api.CodeBadRegistration, "was removed")(s.client.Admit(ctx, token, grant))
	s.sync()
	if s.log.SetAt(2).Has(grant.Key) {
		t.Error("a reader still has the key in the set")
	}
}

func TestRequestsNeedASignatureButNoToken(t *testing.T) {
	s := newSite(t, time.Minute)
	request := anchortest.Request(s.log, anchor.NeedStart, s.Key(0), chain.Hash{1}, 0)
	s.must(s.client.Request(t.Context(), request))
	request.Key = s.Key(1).Public()
	s.wantRefusal(api.CodeBadRequest, "not signed")(nil, s.client.Request(t.Context(), request))
	s.sync()
	if s.log.Unstarted(s.Key(0).Public()) || !s.log.Unstarted(s.Key(1).Public()) {
		t.Error("the log does not show one start")
	}
}

func TestASmallerGrantBoundsTheLargerToken(t *testing.T) {
	c, dir, ctx := anchortest.New(4, 8, time.Minute), disk.NewMemory(), t.Context()
	s, key := serve(t, c, dir), c.Key(4).Public()
	larger := must.Get(s.client.Grant(ctx, token, remote.Grant{Key: key, MaxStake: 100}))
	must.Get(s.client.Admit(ctx, token, remote.Grant{Key: key, MaxStake: 1}))
	if smaller := must.Get(s.client.Grant(ctx, token, remote.Grant{Key: key, MaxStake: 10})); larger.Copied || smaller.Copied {
		t.Errorf("with no validator up, the grants are %+v and %+v", larger, smaller)
	}
	entries := s.status().Entries
	if must.Get(s.client.Admit(ctx, token, remote.Grant{Key: key, MaxStake: 10})); s.status().Entries != entries {
		t.Error("a repeated grant was logged")
	}
	s.wantRefusal(api.CodeUnauthorized, "up to 10, not 100")(s.client.Register(ctx, s.Registration(4, 100, 0), larger.Token))
	s.must(s.stop())
	s = serve(t, c, dir)
	s.wantRefusal(api.CodeUnauthorized, "up to 10, not 11")(s.client.Register(ctx, s.Registration(4, 11, 0), remote.Bearer+larger.Token))
	must.Get(s.client.Register(ctx, s.Registration(4, 10, 0), larger.Token))
	must.Get(s.client.Register(ctx, s.Registration(4, 100, 1), token))
}

func TestAFirstGrantOnAnOlderChainWaitsForAQuorum(t *testing.T) {
	s := newSite(t, time.Minute)
	if must.Get(s.client.Grant(t.Context(), token, remote.Grant{Key: s.Key(4).Public(), MaxStake: 1})).Copied {
		t.Error("it passed for safe, though the last release may have made a larger token")
	}
}

func TestAValidatorLeavesWithNoToken(t *testing.T) {
	s, ctx := newSite(t, time.Minute), t.Context()
	forged := s.Registration(1, 0, 0)
	forged.Key = s.Key(0).Public()
	s.wantRefusal(api.CodeUnauthorized, "kestrel admit")(s.client.Register(ctx, forged, ""))
	s.wantRefusal(api.CodeUnauthorized, "kestrel admit")(s.client.Register(ctx, s.Registration(0, 1, 0), ""))
	s.wantRefusal(api.CodeUnauthorized, "kestrel admit")(s.client.RegisterAll(ctx, []chain.Registration{s.Registration(0, 0, 0), s.Registration(4, 1, 0)}, ""))
	s.wantRefusal(api.CodeBadRegistration, "no stake")(s.client.Register(ctx, s.Registration(4, 0, 0), ""))

	must.Get(s.client.Register(ctx, s.Registration(0, 0, 0), ""))
	must.Get(s.client.Register(ctx, s.Registration(0, 5, 1), token))
	s.wantRefusal(api.CodeWrongNonce, "next is 2")(s.client.Register(ctx, s.Registration(0, 0, 0), ""))
}
