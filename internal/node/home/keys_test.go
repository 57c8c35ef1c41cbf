package home

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

func TestANewMembersHomeGetsTheLaterKeysAndTheirMarks(t *testing.T) {
	first, next := keys.Generate(), keys.Generate()
	a := &Anchor{Home: Home{Dir: t.TempDir(), Key: first}, Config: DefaultAnchorConfig()}
	must.Get(AddAnchorKey(a.Dir, next))
	halfCopied := filepath.Join(a.Path(KeysDir), "0.toml")
	must.Pass(t, os.WriteFile(halfCopied, []byte("version"), 0o600))
	ring := keyring.New(first)
	if added, err := a.SyncKeys(ring); len(added) != 1 || err == nil || !strings.Contains(err.Error(), halfCopied) {
		t.Fatalf("got the keys %v, and %v", added, err)
	}
	must.Pass(t, os.Remove(halfCopied))
	ring.Retire(first.Public())
	must.Get(a.SyncKeys(ring))

	made, ring := &Anchor{Home: Home{Dir: filepath.Join(t.TempDir(), "made")}}, keyring.New(first)
	must.Pass(t, a.CreateMember(made.Dir, "127.0.0.1:1", &GroupConfig{Name: "made"}))
	if must.Get(made.SyncKeys(ring)); !slices.Equal(ring.Publics(), []chain.Key{next.Public()}) {
		t.Errorf("the new member would link by %v", ring.Publics())
	}
}
