package home

import (
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/keys"
)

func TestAKeysCaseMakesNoDifference(t *testing.T) {
	clean := string(must.Get(os.ReadFile("testdata/v1/" + GenesisFile)))
	more := "\n[[validators]]\nkey = '" + keys.TestWallet("more", 0).Public().String() + "'\nstake = 1\naddress = 'a:1'\n"
	read := func(text string) (*chain.Genesis, error) {
		path := filepath.Join(t.TempDir(), GenesisFile)
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		return genesis.Read(path)
	}
	want, got := must.Get(read(clean+more)), must.Get(read(clean+strings.Replace(more, "validators", "Validators", 1)))
	if len(want.Validators) < 2 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got.Validators, want.Validators)
	}
	_, err := read("FEE = 9\n" + clean)
	expectError(t, err, "fee")
}

func TestSlipsInAConfigAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"[storage]\nretain = 20":                             "needs a unit",
		"[storage]\nretain = '20'":                           "needs a unit",
		"[storage]\nretain_for = '3'":                        "is not a duration",
		"[storage]\nretain_for = '90d'":                      "set archive.keep",
		"[archive]\nsources = ['http://a:7101']":             "no effect unless",
		"[archive]\nkeep = true\nsources = ['a:7101']":       "archive.sources[0]",
		"[api]\ntrusted_proxies = ['proxy']":                 "api.trusted_proxies",
		"[peers]\nadvertise = 'root@a:7201'":                 "is not host:port",
		"[anchor]\nurl = 'ftp://me:secret@a.example/secret'": `"ftp://a.example/..." is not a URL`,
	} {
		expectError(t, tomlfile.Parse("config", []byte("version = 1\n"+text), new(DefaultConfig())), want)
	}
	for _, size := range []string{"0", "1073741824", "'20MB'"} {
		must.Pass(t, tomlfile.Parse("config", []byte("[storage]\nretain = "+size), new(DefaultConfig())))
	}
}

func TestHistoryIsRetainedForDays(t *testing.T) {
	for _, text := range []string{"36h", "1.5d", " 1.5 d "} {
		config := DefaultConfig()
		if must.Pass(t, tomlfile.Parse("config", []byte("[storage]\nretain_for = '"+text+"'"), &config)); config.Storage.RetainFor.Hours() != 36 {
			t.Errorf("%q is %s", text, config.Storage.RetainFor)
		}
	}
}

func TestATokenThatIsCutShortIsRefused(t *testing.T) {
	dir, g, key := t.TempDir(), must.Get(genesis.Read("testdata/v1/"+GenesisFile)), keys.Generate()
	g.Anchor = key.Public()
	must.Do(CreateAnchor(dir, key, DefaultAnchorConfig(), g, "the operator's own token"))
	must.Get(LoadAnchor(dir))
	must.Do(os.Truncate(filepath.Join(dir, TokenFile), 1))
	_, err := LoadAnchor(dir)
	expectError(t, err, "cut short")
}

func TestAllThatAHomeWasGivenIsSynced(t *testing.T) {
	h := &Home{Dir: filepath.Join(t.TempDir(), "home")}
	must.Do(CreateNode(h.Dir, keys.Generate(), DefaultConfig(), must.Get(genesis.Read("testdata/v1/"+GenesisFile))))
	must.Do(os.MkdirAll(h.Path("data/chain"), 0o700))
	must.Do(os.WriteFile(h.Path("data/chain/blocks"), nil, 0o600))
	synced, accounts := map[string]bool{}, filepath.Join(t.TempDir(), AccountsFile)
	must.Do(h.syncWith(func(path string) error { synced[path] = true; return disk.SyncPath(path) }, []string{accounts}))
	must.Do(filepath.WalkDir(filepath.Dir(h.Dir), func(path string, _ fs.DirEntry, err error) error {
		if !synced[path] || !synced[accounts] {
			t.Errorf("%s or the accounts were not synced", path)
		}
		return err
	}))
}

func TestAFileThatWillNotOpenIsLeftToItsReaderButAFailedSyncIsNot(t *testing.T) {
	h := &Home{Dir: t.TempDir()}
	for op, stops := range map[string]bool{"stat": false, "open": false, "sync": true} {
		err := h.syncWith(func(path string) error { return &fs.PathError{Op: op, Path: path, Err: syscall.EIO} }, nil)
		if (err != nil) != stops {
			t.Errorf("a failed %s gave %v", op, err)
		}
	}
}
