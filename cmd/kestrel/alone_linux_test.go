package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

// A loneMember is a single anchor whose validators never start.
type loneMember struct {
	*testing.T
	*home.Anchor
	url, cache string
	client     *remote.Client
}

func newLoneMember(t *testing.T) *loneMember {
	dir := filepath.Join(t.TempDir(), "net")
	succeed(t, "testnet", "--dir", dir, "--hosts", "a.example", "--per-host", "4", "--wallets", "2", "--epoch", "1s", "--block-interval", "100ms")
	h := must.Get(home.LoadAnchor(filepath.Join(dir, "anchor")))
	h.Config.Listen = must.Get(testnet.FreePorts(1))[0].Listen
	must.Pass(t, home.WriteConfig(h.Dir, &h.Config))
	m := &loneMember{T: t, Anchor: h, url: "http://" + h.Config.Listen, cache: t.TempDir()}
	m.client = remote.NewClient(m.url, chain.Key{})
	t.Cleanup(m.client.Close)
	return m
}

// start returns once the member answers.
func (m *loneMember) start(flags ...string) (kill func()) {
	member := kestrel(m.T, append([]string{"anchor", "--home", m.Dir}, flags...)...)
	member.Env = append(member.Environ(), "XDG_CACHE_HOME="+m.cache)
	must.Pass(m.T, member.Start())
	kill = func() { _, _ = member.Process.Kill(), member.Wait() }
	m.Cleanup(kill)
	devnettest.Eventually(m.T, "an answer", func() bool { _, err := m.client.Status(m.Context()); return err == nil })
	return kill
}

func (m *loneMember) signs() bool {
	status, err := m.client.Status(m.Context())
	return err == nil && status.Waiting == ""
}

// startAlone does as an operator must.
func (m *loneMember) startAlone() (kill func()) {
	m.start()()
	kill = m.start("--alone")
	devnettest.Eventually(m.T, "the end of the roll call", m.signs)
	return kill
}

func TestAloneThatIsLeftInAUnitSignsFromNoBackup(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	m := newLoneMember(t)
	m.start()()
	data, backup := m.Path(home.DataDir), t.TempDir()
	must.Pass(t, os.CopyFS(backup, os.DirFS(data)))
	m.startAlone()()

	must.Pass(t, os.RemoveAll(data), os.CopyFS(data, os.DirFS(backup)))
	kill := m.start("--alone")
	if time.Sleep(2 * authority.RollCallTime); m.signs() {
		t.Fatal("it signs a second history")
	}
	if said := succeed(t, "group", "status", "--anchor", m.url); !strings.Contains(said, "--alone") {
		t.Errorf("nothing says that the flag is left:\n%s", said)
	}
	kill()

	m.start()()
	kill = m.start("--alone")
	devnettest.Eventually(t, "a word on the old copy", func() bool {
		status, _ := m.client.Status(t.Context())
		return strings.Contains(status.Waiting, "an old copy that lacks")
	})
	kill()
	for _, dir := range []string{m.cache + "/kestrel", fmt.Sprint("/dev/shm/kestrel-", os.Geteuid())} {
		for _, note := range must.Get(filepath.Glob(fmt.Sprintf("%s/reset-%s-*.entries", dir, m.Genesis.ChainID()))) {
			must.Pass(t, os.Remove(note))
		}
	}
	m.startAlone()
}
