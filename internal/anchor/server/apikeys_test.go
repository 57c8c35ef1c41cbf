package server_test

import (
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
)

func TestAKeyThatAnyMemberRevokesIsRefusedByThoseWithAnOldFile(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for real elections")
	}
	t.Parallel()
	members, secrets, old := startGroup(t), map[string]string{}, apikey.List{Version: 1}
	for _, name := range []string{"kept", "anchor-1", "anchor-2", "anchor-3"} {
		secrets[name] = old.Add(apikey.Key{Name: name, Share: 1})
	}
	for _, m := range members {
		own, path, memory := apikey.List{Version: 1, Keys: append([]apikey.Key{}, old.Keys...)}, filepath.Join(t.TempDir(), "keys"), disk.NewMemory()
		own.Remove(m.cfg.Group.Name)
		must.Pass(t, os.WriteFile(path, must.Get(tomlfile.Marshal(path, &own)), 0o600), m.stop())
		places := []func() (disk.Dir, error){func() (disk.Dir, error) { return memory, nil }}
		m.cfg.Door.Gate = must.Get(intake.OpenGate(t.Context(), intake.NeedNone, path, apikey.Memory{Places: places}, slog.New(slog.DiscardHandler)))
	}
	for _, m := range members {
		m.startOn(must.Get(net.Listen("tcp", strings.TrimPrefix(m.url, "http://"))), m.dir)
	}
	for _, m := range members {
		for name, secret := range secrets {
			want := map[bool]int{true: http.StatusOK, false: http.StatusUnauthorized}[name == "kept"]
			m.eventually("right about the key "+name, func() bool {
				status, _ := m.raw(http.MethodGet, "/v1/status", "Bearer "+secret, "")
				return status == want
			})
		}
	}
}
