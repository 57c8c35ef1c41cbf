package server

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/lab/openbug"
)

// A copy of the API keys to a running member is cut short. A node, and a certificate, go through the same code.
func TestOpenAServerGivesNoWarningOfAFileThatWillStopItsNextStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, list := filepath.Join(t.TempDir(), "api-keys.toml"), apikey.List{Version: 1}
		list.Add(apikey.Key{Name: "shop", Share: 1})
		whole := must.Get(tomlfile.Marshal(path, &list))
		open := func() (intake.Gate, error) {
			return intake.OpenGate(t.Context(), intake.NeedNone, path, apikey.Memory{}, slog.New(slog.DiscardHandler))
		}
		must.Pass(t, os.WriteFile(path, whole, 0o600))
		c := anchortest.New(4, 8, testEpoch)
		r := &restart{T: t, Chain: c, cfg: configOf(c, disk.NewMemory())}
		r.cfg.Door.Gate = must.Get(open())
		r.launch()

		must.Pass(t, os.WriteFile(path, whole[:bytes.Index(whole, []byte("shop"))], 0o600))
		time.Sleep(time.Minute)
		var wrong error
		if _, err := open(); err != nil && !r.status().Group.Warns() {
			wrong = fmt.Errorf("it has no warning, and a start fails: %w", err)
		}
		openbug.Expect(t, wrong)
	})
}
