package main

import (
	"os"
	"path/filepath"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/node/home"
)

func (m *loneMember) entries() uint64 { return must.Get(m.client.Status(m.Context())).Entries }

func TestAMemberWritesItsDeletedLogAgain(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	m := newLoneMember(t)
	kill := m.startAlone()
	for _, log := range append(must.Get(filepath.Glob(m.Path("data/*.log"))), must.Get(filepath.Glob(m.Path("data/*/*.log")))...) {
		must.Pass(t, os.Remove(log))
	}
	before := m.entries()
	devnettest.Eventually(t, "another entry", func() bool { return m.entries() > before })
	kill()
	if m.start(); m.entries() <= before {
		t.Errorf("it had published over %d entries, and its disk holds %d", before, m.entries())
	}
}

func TestABackupOfARunningMemberRestores(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	m, backup := newLoneMember(t), filepath.Join(t.TempDir(), "monday")
	refuse(t, "holds no log", "group", "backup", "--home", m.Dir, "--to", backup)
	kill := m.startAlone()
	before := m.entries()
	succeed(t, "group", "backup", "--home", m.Dir, "--to", backup, "--anchor", m.url)
	refuse(t, "exists", "group", "backup", "--home", m.Dir, "--to", backup)

	devnettest.Eventually(t, "later entries", func() bool { return m.entries() > before+2 })
	refuse(t, "is behind", "group", "backup", "--home", backup, "--to", backup+"2", "--anchor", m.url)
	kill()
	m.Anchor = must.Get(home.LoadAnchor(backup))
	if m.start(); m.entries() < before {
		t.Errorf("the log had %d entries, and the backup has %d", before, m.entries())
	}
	// With no validator, it waits in its roll call, and still gives a status.
	refuse(t, "no leader says", "group", "backup", "--home", backup, "--to", backup+"3", "--anchor", m.url)
	if left := must.Get(os.ReadDir(filepath.Dir(backup))); len(left) != 1 {
		t.Errorf("the backups that failed left %v", left)
	}
}
