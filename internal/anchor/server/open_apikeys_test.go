//go:build faults

package server_test

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/lab/openbug"
)

// The group has logged the revocation. One member then comes back from before it, on a new machine that reaches no other.
func TestOpenARestoredMemberAcceptsARevokedAPIKeyUntilItCatchesUp(t *testing.T) {
	t.Parallel()
	old := apikey.List{Version: 1}
	old.Add(apikey.Key{Name: "kept", Share: 1})
	stolen := "Bearer " + old.Add(apikey.Key{Name: "stolen", Share: 1})
	revoked := apikey.List{Version: 1, Keys: slices.Clone(old.Keys)}
	revoked.Remove("stolen")
	gateOf := func(list apikey.List) intake.Gate {
		path, memory := filepath.Join(t.TempDir(), "keys"), disk.NewMemory()
		must.Pass(t, os.WriteFile(path, must.Get(tomlfile.Marshal(path, &list)), 0o600))
		places := []func() (disk.Dir, error){func() (disk.Dir, error) { return memory, nil }}
		return must.Get(intake.OpenGate(t.Context(), intake.NeedNone, path, apikey.Memory{Places: places}, slog.New(slog.DiscardHandler)))
	}
	members := launchGroup(t, anchortest.New(4, 8, time.Hour), func(cfg *server.Config) {
		cfg.Door.Gate = gateOf(map[bool]apikey.List{true: revoked, false: old}[cfg.Group.Name == "anchor-1"])
	}, disk.NewMemory(), disk.NewMemory(), disk.NewMemory())
	m := members[1]
	accepts := func() bool {
		status, _ := m.raw(http.MethodGet, "/metrics", stolen, "")
		return status == http.StatusOK
	}
	m.awaitReady()
	m.eventually("refusing the key", func() bool { return !accepts() })
	for _, each := range members {
		must.Pass(t, each.stop())
	}
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	m.url, m.cfg.Door.Gate = "http://"+listener.Addr().String(), gateOf(old)
	m.startOn(listener, disk.NewMemory())
	var wrong error
	if accepts() {
		wrong = errors.New("it accepts the key")
	}
	openbug.Expect(t, wrong)
}
