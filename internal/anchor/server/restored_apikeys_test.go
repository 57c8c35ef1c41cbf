package server_test

import (
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/lab/slow"
)

// A theft has a file of keys from before one was stolen, and one from after it was revoked.
type theft struct {
	old, mended  apikey.List
	kept, stolen string
}

func newTheft() (t theft) {
	t.old.Version = 1
	t.kept, t.stolen = t.old.Add(apikey.Key{Name: "kept", Share: 1, Operator: true}), t.old.Add(apikey.Key{Name: "stolen", Share: 1, Operator: true})
	t.mended = apikey.List{Version: 1, Keys: slices.Clone(t.old.Keys)}
	t.mended.Remove("stolen")
	return t
}

func gateOnANewMachine(t *testing.T, need intake.Need, list apikey.List) intake.Gate {
	path, memory := filepath.Join(t.TempDir(), "keys"), disk.NewMemory()
	must.Pass(t, os.WriteFile(path, must.Get(tomlfile.Marshal(path, &list)), 0o600))
	places := []func() (disk.Dir, error){func() (disk.Dir, error) { return memory, nil }}
	return must.Get(intake.OpenGate(t.Context(), need, path, apikey.Memory{Places: places}, slog.New(slog.DiscardHandler)))
}

func (s *site) statusFor(secret, path string) int {
	status, _ := s.raw(http.MethodGet, path, "Bearer "+secret, "")
	return status
}

func (s *site) wantNothingFor(secret string) {
	s.Helper()
	for _, path := range []string{"/metrics", "/v1/log?from=0", "/v1/rules"} {
		if status := s.statusFor(secret, path); status != http.StatusServiceUnavailable && status != http.StatusUnauthorized {
			s.Errorf("the revoked key gets %d for %s", status, path)
		}
	}
}

// The group has logged the revocation. One member then comes back from before it, on a new machine that reaches no other.
func TestARestoredMemberAcceptsNoRevokedAPIKeyBeforeItCatchesUp(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	keys := newTheft()
	members := launchGroup(t, anchortest.New(4, 8, time.Hour), func(cfg *server.Config) {
		cfg.Door.Gate = gateOnANewMachine(t, intake.NeedNone, map[bool]apikey.List{true: keys.mended, false: keys.old}[cfg.Group.Name == "anchor-1"])
	}, disk.NewMemory(), disk.NewMemory(), disk.NewMemory())
	m := members[1]
	m.awaitReady()
	m.eventually("refusing the key", func() bool { return m.statusFor(keys.stolen, "/metrics") == http.StatusUnauthorized })
	for _, each := range members {
		must.Pass(t, each.stop())
	}
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	m.url, m.cfg.Door.Gate = "http://"+listener.Addr().String(), gateOnANewMachine(t, intake.NeedNone, keys.old)
	m.startOn(listener, disk.NewMemory())
	m.wantNothingFor(keys.stolen)
}

func TestValidatorsThatNeedAPIKeysBringARestoredAnchorItsRevocations(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, keys := anchortest.New(4, 8, time.Hour), newTheft()
	first := &member{site: serve(t, c, disk.NewMemory(), func(cfg *server.Config) { cfg.Door.Gate = gateOnANewMachine(t, intake.NeedNone, keys.mended) })}
	first.eventually("logging the revocation", func() bool { first.sync(); return len(first.log.RevokedAPIKeys(c.Genesis.Anchor)) > 0 })
	must.Pass(t, first.stop())

	m := &member{site: serveUnread(t, c, disk.NewMemory(), func(cfg *server.Config) {
		cfg.Alone, cfg.Door.Gate = false, gateOnANewMachine(t, intake.NeedAll, keys.old)
	})}
	client := remote.NewClient(strings.Replace(m.url, "//", "//kept:"+keys.kept+"@", 1), chain.Key{})
	defer client.Close()
	var roll chain.Hash
	m.eventually("signing", func() bool {
		m.wantNothingFor(keys.stolen)
		for i := range 4 {
			held := remote.Holding{Len: first.log.Len(), Hash: first.log.Hash(), Roll: roll}.SignedBy(c.ID, c.Key(i))
			if page, err := client.Summary(t.Context(), held); err != nil {
				_, _ = client.HandBack(t.Context(), held, remote.PageToHandBack(first.log, 0, remote.MaxPage), 1<<20) // it takes none before a quorum has come
			} else if page.Roll != nil {
				roll = *page.Roll
			}
		}
		status, err := client.Status(t.Context())
		return err == nil && status.Waiting == ""
	})
	m.eventually("taking the sound key", func() bool { return m.statusFor(keys.kept, "/metrics") == http.StatusOK })
	m.wantNothingFor(keys.stolen)
}
