package server_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

func replaceToken(members []*member, token string) {
	for _, m := range members {
		m.must(m.stop())
	}
	for _, m := range members {
		cfg, listener := m.cfg, must.Get(net.Listen("tcp", strings.TrimPrefix(m.url, "http://")))
		cfg.Token, cfg.Dir, cfg.Group.Dir = token, m.dir, disk.NewMemory()
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		go func() { result <- server.Serve(ctx, listener, cfg) }()
		stop := sync.OnceValue(func() error { cancel(); return <-result })
		m.stop = stop
		m.Cleanup(func() { m.must(stop()) })
	}
	members[0].eventually("took the new token", func() bool {
		_, err := members[0].client.Candidates(members[0].Context(), token)
		return err == nil
	})
}

func TestNoNewKeyIsProposedWhileARemovedMembersTokenWorks(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, holders := range map[string]int{"the first token": 0, "a later one": 3, "one that it never ran with": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members, present := startGroup(t), token
			if holders > 0 {
				members[2].must(members[2].stop())
				present = "kestrel-operator-second"
				replaceToken(members[:holders], present)
			}
			m, gone := members[0], members[2].cfg.Group.Name
			groupIs := func(holds func(*api.AnchorGroup) bool) bool {
				g, err := m.client.Group(t.Context())
				return err == nil && g.Leader != "" && !g.Changing && holds(g)
			}
			m.eventually("heard the others", func() bool { return holders == 2 || groupIs(func(g *api.AnchorGroup) bool { return g.Voting() == 3 }) })
			m.eventually("removed one", func() bool {
				_ = m.client.RemoveMember(t.Context(), present, gone) // the group shows whether it worked
				return groupIs(func(g *api.AnchorGroup) bool { return g.Member(gone) == nil })
			})
			propose := func(token string) (refusal error) {
				m.eventually("ruled on the proposal", func() bool {
					_, refusal = m.client.ProposeRules(t.Context(), token, chain.Settings{"anchor_key": m.Key(9).Public().String()}, 0)
					return refusal == nil || !strings.Contains(refusal.Error(), string(api.CodeNotReady))
				})
				return refusal
			}
			m.wantRefusal(api.CodeBadRequest, gone)(nil, propose(present))
			present = "kestrel-operator-third"
			replaceToken(members[:2], present)
			m.must(propose(present))
		})
	}
}
