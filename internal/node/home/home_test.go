package home

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

var anchorKey, nodeKey = keys.TestWallet("home", 0), keys.TestWallet("home", 1)

func testGenesis() *chain.Genesis {
	return &chain.Genesis{
		Name: "harbor \"test\"", Time: 1_800_000_000_123, Anchor: anchorKey.Public(), Epoch: 90 * time.Second,
		BlockInterval: 333 * time.Millisecond, Fee: 7, FeeAccount: chain.Key{0xfe}, MaxValidators: 150, MaxBatch: 9000,
		LedgerRoot: chain.Hash{0xab},
		Validators: []chain.Validator{
			{Key: nodeKey.Public(), Stake: 100, Address: "127.0.0.1:7201"},
			{Key: chain.Key{0xcd}, Stake: chain.MaxStake, Address: "[::1]:7202"},
		},
	}
}

func testConfig() Config {
	config := DefaultConfig()
	config.Peers.Extra = []Peer{{Key: chain.Key{0xef}, Address: "127.0.0.1:7209"}}
	config.Anchor.Relay, config.Storage.Retain, config.Limits.APIConnections = false, 1536<<20, 8192
	return config
}

func newHome(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "a home")
	must.Do(CreateNode(dir, nodeKey, testConfig(), testGenesis()))
	return dir
}

func edit(dir, name string, change func(string) string) {
	path := filepath.Join(dir, name)
	must.Do(os.WriteFile(path, []byte(change(string(must.Get(os.ReadFile(path))))), 0o600))
}

func expectTestHome(t *testing.T, dir string) {
	t.Helper()
	n, err := LoadNode(dir)
	if err != nil {
		t.Fatal(err)
	}
	if n.Key.Seed() != nodeKey.Seed() || !reflect.DeepEqual(n.Config, testConfig()) || !reflect.DeepEqual(n.Genesis, testGenesis()) {
		t.Fatalf("loaded %+v and %+v", n.Config, n.Genesis)
	}
}

func expectError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestNodeHomeRoundTrips(t *testing.T) {
	dir := newHome(t)
	expectTestHome(t, dir)
	if mode := must.Get(os.Stat(filepath.Join(dir, KeyFile))).Mode(); mode != 0o600 {
		t.Errorf("key has mode %s", mode)
	}
}

func TestANewHomeHasNoSigningRecord(t *testing.T) {
	if len(must.Get(os.ReadDir(filepath.Join(newHome(t), SignerDir)))) > 0 {
		t.Fatal("a key that may have signed got a new record")
	}
}

func TestAnEmptiedDataFolderLetsNoSecondProcessSign(t *testing.T) {
	n := must.Get(LoadNode(newHome(t)))
	defer must.Get(n.Lock()).Close()
	defer must.Get(n.LockSigner()).Close()
	must.Do(os.RemoveAll(n.Path(DataDir)))
	_, err := n.LockSigner()
	expectError(t, err, "another process is running")
}

func TestVersionOneFilesStillOpen(t *testing.T) {
	dir := t.TempDir()
	must.Do(os.CopyFS(dir, os.DirFS("testdata/v1")))
	must.Do(os.Chmod(filepath.Join(dir, KeyFile), 0o600))
	expectTestHome(t, dir)
}

func TestAHomeIsNotMadeTwice(t *testing.T) {
	dir := newHome(t)
	expectError(t, CreateNode(dir, nodeKey, DefaultConfig(), testGenesis()), "already holds a key")
	expectTestHome(t, dir)
}

func TestAnchorHome(t *testing.T) {
	dir := t.TempDir()
	must.Do(CreateAnchor(dir, anchorKey, DefaultAnchorConfig(), testGenesis(), "a token of some length"))
	if a := must.Get(LoadAnchor(dir)); a.Token != "a token of some length" || !reflect.DeepEqual(a.Config, DefaultAnchorConfig()) {
		t.Fatalf("loaded %+v", a)
	}
	_, err := LoadNode(dir)
	expectError(t, err, "is the anchor's home")
	must.Do(WriteKey(filepath.Join(dir, KeyFile), nodeKey))
	_, err = LoadAnchor(dir)
	expectError(t, err, "names the anchor "+anchorKey.Public().String())
	_, err = LoadAnchor(newHome(t))
	expectError(t, err, "is not an anchor's home")
}

func TestExposedKeyIsRefused(t *testing.T) {
	dir := newHome(t)
	must.Do(os.Chmod(filepath.Join(dir, KeyFile), 0o644))
	_, err := LoadNode(dir)
	expectError(t, err, "chmod 600")
}

func TestLockKeepsASecondProcessOut(t *testing.T) {
	dir := newHome(t)
	first := must.Get(must.Get(LoadNode(dir)).Lock())
	_, err := must.Get(LoadNode(dir)).Lock()
	expectError(t, err, "another process is running on "+dir)
	must.Do(first.Close())
	must.Do(must.Get(must.Get(LoadNode(dir)).Lock()).Close())
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	for name, change := range map[string]func(string) string{
		"BOM and CRLF": func(s string) string { return "\ufeff" + strings.ReplaceAll(s, "\n", "\r\n") },
		"UTF-16": func(s string) string {
			return must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(s))
		},
		"typed by hand": strings.NewReplacer("'fe00", "' 0xFE00", "'1m30s'", `"90 s"`, "'1536MiB'", `"1.5 gib"`,
			"08:00:00.123Z", "09:00:00.123+01:00", "'127.0.0.1:7201'", "' 127.0.0.1:7201 '", "'text'", "'Text'", "'bbr'", "'BBR '").Replace,
	} {
		t.Run(name, func(t *testing.T) {
			dir := newHome(t)
			for _, file := range []string{KeyFile, ConfigFile, GenesisFile} {
				edit(dir, file, change)
			}
			expectTestHome(t, dir)
		})
	}
}

func TestMissingKeysKeepTheirDefaults(t *testing.T) {
	dir := newHome(t)
	edit(dir, ConfigFile, func(string) string { return "version = 1\n[limits]\nguests = 3\n" })
	want := DefaultConfig()
	want.Limits.Guests = 3
	if got := must.Get(LoadNode(dir)).Config; !reflect.DeepEqual(got, want) {
		t.Fatalf("%+v", got)
	}
	edit(dir, ConfigFile, func(string) string { return "" })
	_, err := LoadNode(dir)
	expectError(t, err, "version: is missing")
}

func TestTwoHomesCannotShareAnArchive(t *testing.T) {
	first, second := must.Get(LoadNode(newHome(t))), must.Get(LoadNode(newHome(t)))
	defer must.Get(first.LockArchive()).Close()
	must.Do(os.Symlink(first.Path(ArchiveDir), second.Path(ArchiveDir)))
	_, err := second.LockArchive()
	expectError(t, err, "another process is running")
}
