package main

import (
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/intake/intaketest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

func (m *loneMember) awaitWarning(code, words string) {
	devnettest.Eventually(m.T, "the warning "+code, func() bool {
		answer, err := http.Get(m.url + "/metrics")
		must.Pass(m.T, err)
		defer answer.Body.Close()
		return strings.Contains(string(must.Get(io.ReadAll(answer.Body))), `kestrel_anchor_warning{code="`+code+`"} 1`)
	})
	devnettest.Eventually(m.T, "that warning in the check", func() bool {
		said, err := kestrel(m.T, "group", "status", "--check", "--anchor", m.url).CombinedOutput()
		return err != nil && strings.Contains(string(said), words)
	})
}

func TestAMemberWarnsOfACertificateThatHasEnded(t *testing.T) {
	cluster(t)
	m := newLoneMember(t)
	certificate, key, _ := intaketest.CertifyFrom(time.Now().Add(-3*time.Hour), t.TempDir())
	m.Config.TLS = &home.TLSConfig{Listen: must.Get(testnet.FreePorts(1))[0].Listen, Certificate: certificate, Key: key}
	must.Pass(t, home.WriteConfig(m.Dir, &m.Config))
	m.start()
	m.awaitWarning("certificate_ending", "its certificate ends")
}

func TestAMemberStartsThoughItCannotReadAKeyThatItDoesNotNeed(t *testing.T) {
	cluster(t)
	m := newLoneMember(t)
	must.Pass(t, os.Mkdir(m.Path(home.KeysDir), 0o700), os.WriteFile(m.Path("keys/next.toml"), []byte("version"), 0o600))
	m.start()
	m.awaitWarning("keys_unreadable", "can't read")
}

func TestRootLeavesNothingInAHomeThatItsOwnerCannotRead(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	cluster(t)
	const owner = 65532
	m := newLoneMember(t)
	for folder := filepath.Dir(m.Dir); strings.Contains(folder, t.Name()); folder = filepath.Dir(folder) {
		must.Pass(t, os.Chmod(folder, 0o755))
	}
	each := func(visit func(path string, uid uint32)) {
		must.Pass(t, filepath.Walk(m.Dir, func(path string, info fs.FileInfo, err error) error {
			visit(path, info.Sys().(*syscall.Stat_t).Uid)
			return err
		}))
	}
	each(func(path string, _ uint32) { must.Pass(t, os.Chown(path, owner, owner)) })
	succeed(t, "group", "new-key", "--home", m.Dir)
	succeed(t, "group", "reform", "--home", m.Dir, "anchor-1="+m.url)
	m.start()()
	each(func(path string, uid uint32) {
		if uid != owner {
			t.Errorf("%s belongs to user %d", path, uid)
		}
	})
}
