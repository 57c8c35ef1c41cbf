package home

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/keys"
)

func nodeToMove(t *testing.T) (dir string, key *keys.Private, move Move) {
	dir, key = filepath.Join(t.TempDir(), "node"), keys.Generate()
	genesis := &chain.Genesis{
		Name: "test", Anchor: keys.Generate().Public(), Epoch: time.Minute, MaxBatch: 1, MaxValidators: 1, FeeAccount: key.Public(), LedgerRoot: chain.Hash{1},
		Validators: []chain.Validator{{Key: key.Public(), Stake: 1, Address: "a.example:7201"}},
	}
	must.Pass(t, CreateNode(dir, key, DefaultConfig(), genesis))
	return dir, key, Move{Dir: filepath.Join(t.TempDir(), "signer"), Listen: "0.0.0.0:7301", Address: "s.example:7301"}
}

func TestAMoveLeavesTheKeyOnlyWithTheSigner(t *testing.T) {
	dir, key, move := nodeToMove(t)
	config, linked := filepath.Join(dir, ConfigFile), filepath.Join(t.TempDir(), KeyFile)
	must.Pass(t, os.WriteFile(config, []byte("\ufeffversion = 1 # mine\r\n[api]\r\nlisten = '0.0.0.0:80'\r\n[peers]\r\nadvertise = 'a.example:7201'"), 0o640))
	must.Pass(t, errors.Join(os.Rename(filepath.Join(dir, KeyFile), linked), os.Symlink(linked, filepath.Join(dir, KeyFile))))
	move.Passphrase = "open sesame"
	must.Get(MoveKey(dir, move))

	n, s := must.Get(LoadNode(dir)), must.Get(LoadSigner(move.Dir))
	if n.Identity() != key.Public() || must.Get(keyfile.Public(linked)) == key.Public() || !s.Allows(n.Key.Public()) {
		t.Errorf("the node is %s, with the key %s", n.Identity(), n.Key.Public())
	}
	if want := (SignedFor{"a.example:7201", "http://a.example:80"}); s.Config.Node != want || !strings.Contains(string(must.Get(os.ReadFile(config))), "# mine") {
		t.Errorf("the signer's node is %+v, and the node's settings are:\n%s", s.Config.Node, must.Get(os.ReadFile(config)))
	}
	expectError(t, s.Unlock(func() (string, error) { return "open", nil }), "passphrase is wrong")
	must.Pass(t, s.Unlock(func() (string, error) { return move.Passphrase, nil }))
	if s.Key.Seed() != key.Seed() {
		t.Error("the signer has another key")
	}
	_, err := MoveKey(dir, move)
	expectError(t, err, "has moved already")
	_, err = LoadNode(move.Dir)
	expectError(t, err, "is a signer's home")
}

func TestAMoveThatFailsOrIsCutShortLosesNoKey(t *testing.T) {
	dir, key, move := nodeToMove(t)
	other, _, _ := nodeToMove(t)
	for cause, bad := range map[string]Move{
		"already holds a key": {Dir: other, Listen: move.Listen, Address: move.Address},
		"choose a new folder": {Dir: dir, Listen: move.Listen, Address: move.Address},
		"signer.address":      {Dir: move.Dir, Listen: move.Listen, Address: "nowhere"},
		"listen":              {Dir: move.Dir, Listen: "nowhere", Address: move.Address},
	} {
		_, err := MoveKey(dir, bad)
		expectError(t, err, cause)
	}
	running := must.Get(must.Get(LoadNode(dir)).LockSigner())
	_, err := MoveKey(dir, move)
	expectError(t, err, "stop it first")
	must.Pass(t, running.Close())
	if n := must.Get(LoadNode(dir)); n.Key.Public() != key.Public() || n.Config.Signer != nil {
		t.Fatal("a refused move changed the node")
	}

	must.Get(MoveKey(dir, move))
	must.Pass(t, WriteKey(filepath.Join(dir, KeyFile), key))
	_, err = LoadNode(dir)
	expectError(t, err, "finish the move")
	if s := must.Get(MoveKey(dir, move)); !s.Allows(must.Get(LoadNode(dir)).Key.Public()) {
		t.Error("the second try left the node out")
	}
}

func TestADeclarationPassesToNoCopyAndCoversNoDoubtfulRecord(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a declared volume needs Linux")
	}
	dir, key, move := nodeToMove(t)
	s := must.Get(MoveKey(dir, move))
	must.Pass(t, s.Declare())
	copied := *s
	copied.Dir = t.TempDir()
	must.Pass(t, os.CopyFS(copied.Dir, os.DirFS(s.Dir)))
	if declared, err := copied.Declared(); !must.Get(s.Declared()) || declared || !errors.Is(err, ErrDeclaredElsewhere) {
		t.Errorf("the copy is declared: %t, with %v", declared, err)
	}
	if must.Pass(t, s.Undeclare()); must.Get(s.Declared()) {
		t.Error("it is still declared")
	}

	record, memory, err := s.OpenRecord()
	must.Pass(t, err)
	t.Cleanup(func() { _ = memory.Remove(signer.KeepersWitnessName(s.Genesis.ChainID(), s.Public)) })
	beforeReboot := must.Get(signer.OpenKeeper(signer.KeeperConfig{Dir: record, Memory: disk.NewMemory(), Genesis: s.Genesis, Key: key}, 0))
	defer beforeReboot.Close()
	must.Get(beforeReboot.Lease(0, signer.Application{}))
	expectError(t, s.Declare(), "no old copy")
}

func TestAMoveLeavesAWorkingSignerAsItIs(t *testing.T) {
	dir, key, move := nodeToMove(t)
	move.Passphrase = "open sesame"
	s := must.Get(MoveKey(dir, move))
	sealed := must.Get(os.ReadFile(s.Path(KeyFile)))
	must.Pass(t, WriteKey(filepath.Join(dir, KeyFile), key))
	_, err := MoveKey(dir, Move{Dir: move.Dir, Listen: move.Listen, Address: move.Address})
	expectError(t, err, "under another passphrase")
	must.Pass(t, must.Get(s.LockRecord()).Close())
	_, err = MoveKey(dir, move)
	expectError(t, err, "choose a new folder")
	if !slices.Equal(sealed, must.Get(os.ReadFile(s.Path(KeyFile)))) {
		t.Error("the key's file has changed")
	}
}

// deniedAfterCopies returns a signer that has denied its node, and copies of its home from before that.
func deniedAfterCopies(t *testing.T, copies int) (s *Signer, node chain.Key, old []*Signer) {
	if runtime.GOOS != "linux" {
		t.Skip("the witness needs Linux")
	}
	dir, _, move := nodeToMove(t)
	s, node = must.Get(MoveKey(dir, move)), must.Get(LoadNode(dir)).Key.Public()
	for range copies {
		copied := *s
		copied.Dir, old = t.TempDir(), append(old, &copied)
		must.Pass(t, os.CopyFS(copied.Dir, os.DirFS(s.Dir)))
	}
	must.Pass(t, s.Deny(node))
	t.Cleanup(func() { reboot(t, s, node) })
	return s, node, old
}

func reboot(t *testing.T, s *Signer, node chain.Key) {
	_, memory, err := s.readDenials()
	must.Pass(t, errors.Join(err, memory.mark(node, false)))
}

func allowsAtStart(s *Signer, node chain.Key) bool {
	must.Get(s.RecallDenials())
	return s.Allows(node)
}

func TestADenialOutlastsAnOldDisk(t *testing.T) {
	s, node, old := deniedAfterCopies(t, 2)
	if allowsAtStart(old[0], node) {
		t.Error("an old disk lets the node in")
	}
	if reboot(t, s, node); allowsAtStart(s, node) || allowsAtStart(old[1], node) {
		t.Error("an old disk lets the node in, some time after a reboot")
	}
	if must.Pass(t, s.Allow(node)); !allowsAtStart(s, node) {
		t.Error("the node can't be allowed again")
	}
}

func TestOpenADenialIsLostWithBothDiskAndMemory(t *testing.T) {
	s, node, old := deniedAfterCopies(t, 1)
	var wrong error
	if reboot(t, s, node); allowsAtStart(old[0], node) {
		wrong = errors.New("a signer that reboots from an old disk lets a denied node in")
	}
	openbug.Expect(t, wrong)
}
