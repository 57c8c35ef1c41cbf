package launch

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

const name = "Harbor Café"

func key(i int) *keys.Private { return keys.FromSeed(chain.Hash{byte(i)}) }

func address(i int) string { return key(100 + i).Public().String() }

func write(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	must.Pass(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func apply(t *testing.T, owner int, a Application) string {
	path := filepath.Join(t.TempDir(), ApplicationFile)
	a.Sign(key(owner))
	must.Pass(t, a.Write(path))
	return path
}

func applications(t *testing.T) []string {
	return []string{
		apply(t, 0, Application{Chain: name, Role: Anchor, Address: "http://anchor.example:7100"}),
		apply(t, 1, Application{Chain: name, Role: Validator, Stake: 100, Address: "a.example:7201"}),
		apply(t, 2, Application{Chain: norm.NFD.String(name), Role: Validator, Stake: 50}),
	}
}

func assemble(t *testing.T, chainName, balances string, paths ...string) (*Bundle, error) {
	wallets, _, err := ReadBalancesAsRead(write(t, balances), nil)
	if err != nil {
		return nil, err
	}
	terms := chain.Genesis{Name: chainName, Time: 1000, Epoch: time.Minute, FeeAccount: key(9).Public(), MaxValidators: 4, MaxBatch: 100}
	return Assemble(t.TempDir(), terms, paths, wallets, nil)
}

var clean = fmt.Sprintf("address,balance\n%s,1000000\n%s,25\n", address(1), address(2))

func expectError(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got %v, want an error that says %q", err, cause)
	}
}

func edit(t *testing.T, path string, change func(string) string) {
	must.Pass(t, os.WriteFile(path, []byte(change(string(must.Get(os.ReadFile(path))))), 0o600))
}

func TestTheChainIDDoesNotDependOnHowItsFilesWereSaved(t *testing.T) {
	paths := applications(t)
	want := must.Get(assemble(t, name, clean, paths...)).Genesis.ChainID()
	saved := fmt.Sprintf("\ufeffOpening balances\r\n\r\nOwner;Balance;Wallet\r\nBo;25;%s\r\nAl;\"1,000,000\";%s\r\n;1.000.025;Total\r\n",
		strings.ToUpper(address(2)), address(1))
	bundle := must.Get(assemble(t, norm.NFD.String(name)+" ", saved, paths[2], filepath.Dir(paths[0]), paths[1], paths[2]))
	edit(t, filepath.Join(bundle.Dir, home.GenesisFile), norm.NFD.String)
	verified := must.Get(Verify(bundle.Dir, nil))
	if bundle.Genesis.ChainID() != want || verified.Genesis.ChainID() != want || verified.Supply != 1_000_025 || verified.Accounts != 2 {
		t.Fatalf("assembled %s and verified %+v, want %s", bundle.Genesis.ChainID(), verified, want)
	}
}

func TestBadBalancesNameTheirLines(t *testing.T) {
	for extra, cause := range map[string]string{
		address(1) + ",5":                    "line 4: the address is also on line 2",
		address(3) + ",1.5":                  "line 4: balance",
		strings.Repeat("0", 64) + ",5":       "line 4: address",
		"Total,7":                            "add up to 1000025",
		address(3) + ",18446744073709551615": "add up to more than",
	} {
		_, err := assemble(t, name, clean+extra, applications(t)...)
		expectError(t, err, cause)
	}
}

func TestBadApplicationsAreRefused(t *testing.T) {
	good := applications(t)
	changed := apply(t, 3, Application{Chain: name, Role: Validator, Stake: 7, Address: "b.example:1"})
	edit(t, changed, func(text string) string { return strings.Replace(text, "stake = 7", "stake = 700", 1) })
	for cause, extra := range map[string]string{
		"changed after it was signed": changed,
		"is for the chain":            apply(t, 3, Application{Chain: "other", Role: Validator, Stake: 1, Address: "b.example:1"}),
		"different applications":      apply(t, 1, Application{Chain: name, Role: Validator, Stake: 1, Address: "b.example:1"}),
		"both give the address":       apply(t, 3, Application{Chain: name, Role: Validator, Stake: 1, Address: "a.example:7201"}),
		"both apply to be the anchor": apply(t, 3, Application{Chain: name, Role: Anchor, Address: "http://b.example"}),
	} {
		_, err := assemble(t, name, clean, append(good, extra)...)
		expectError(t, err, cause)
	}
	_, err := assemble(t, name, clean, good[1:]...)
	expectError(t, err, "is the anchor's")
}

func TestVerifyCatchesACoordinatorThatCheats(t *testing.T) {
	for _, c := range []struct{ file, old, new, cause string }{
		{home.GenesisFile, "stake = 100", "stake = 101", "did not apply for a stake of 101"},
		{home.GenesisFile, "a.example", "evil.example", "did not apply"},
		{home.GenesisFile, key(0).Public().String(), key(5).Public().String(), "names the anchor"},
		{home.GenesisFile, "max_validators = 4", "max_validators = 1", "leaves it out"},
		{home.AccountsFile, ",25", ",26", "other balances"},
	} {
		bundle := must.Get(assemble(t, name, clean, applications(t)...))
		edit(t, filepath.Join(bundle.Dir, c.file), func(text string) string { return strings.Replace(text, c.old, c.new, 1) })
		_, err := Verify(bundle.Dir, nil)
		expectError(t, err, c.cause)
	}
}

func TestHomeJoinsOnlyAChainWithItsLatestApplication(t *testing.T) {
	dir, config := filepath.Join(t.TempDir(), "home"), home.DefaultConfig()
	applyWith := func(stake chain.Stake) (chain.Key, *Bundle) {
		a := &Application{Chain: name, Role: Validator, Stake: stake, Address: "c.example:7201"}
		must.Pass(t, Apply(dir, a, &config, func(key *keys.Private) error { return home.CreateNode(dir, key, config, nil) }))
		return a.Key, must.Get(assemble(t, name, clean, append(applications(t), filepath.Join(dir, ApplicationFile))...))
	}
	firstKey, first := applyWith(10)
	secondKey, second := applyWith(20)
	_, err := first.Join(dir)
	expectError(t, err, "does not include this home's application")
	must.Get(second.Join(dir))
	if h := must.Get(home.LoadNode(dir)); firstKey != secondKey || h.Key.Public() != firstKey || h.Config.Anchor.URL != second.AnchorURL {
		t.Fatalf("keys %s and %s, and the home %+v", firstKey, secondKey, h)
	}
	must.Pass(t, os.MkdirAll(filepath.Join(dir, home.DataDir, "books"), 0o700))
	_, err = must.Get(assemble(t, name, clean+address(3)+",1", append(applications(t), filepath.Join(dir, ApplicationFile))...)).Join(dir)
	expectError(t, err, "has already run")
}

func TestBalancesSortedWithTheirHeaderAreAllReadOnceATotalRulesOutATitle(t *testing.T) {
	lines := []string{"address,balance\n"}
	for i := range 30 {
		lines = append(lines, address(i)+",5\n")
	}
	slices.Sort(lines)
	_, _, err := readSheet(write(t, strings.Join(lines, "")), true)
	expectError(t, err, "line 1: it is read as a row, but stands above the header")
	wallets, _, err := readSheet(write(t, strings.Join(lines, "")+"Total,150\n"), true)
	if err != nil || len(wallets) != 30 || strings.HasPrefix(lines[0], "address") || strings.HasPrefix(lines[30], "address") {
		t.Fatalf("read %v, %v", wallets, err)
	}
}

func TestADoubtfulBalanceIsRefusedUnlessATotalSettlesIt(t *testing.T) {
	doubtful := "address;balance\n" + address(1) + ";1,250\n"
	_, _, err := readSheet(write(t, doubtful), true)
	expectError(t, err, `line 2: "1,250" is read as 1250`)
	_, _, err = readSheet(write(t, doubtful+"Total;1250\n"), true)
	must.Pass(t, err)
	for _, misreadAlike := range []string{
		doubtful + "Total;1,250\n",
		"address,balance,note\n" + address(1) + ",5,000\n" + address(2) + ",20,000\nTotal,25,000\n",
	} {
		_, _, err = readSheet(write(t, misreadAlike), true)
		expectError(t, err, "line 2: ")
	}
}

func TestNoApplicationInAFolderIsLeftOut(t *testing.T) {
	dir := t.TempDir()
	names := []string{"anchor.TOML", "a.toml.txt", "from b/deeper/application"}
	for i, path := range applications(t) {
		to := filepath.Join(dir, names[i])
		must.Pass(t, os.MkdirAll(filepath.Dir(to), 0o700), os.Rename(path, to))
	}
	for _, name := range []string{".DS_Store", "._a.toml", "Thumbs.db"} {
		must.Pass(t, os.Rename(write(t, "\x00"), filepath.Join(dir, name)))
	}
	if b, err := assemble(t, name, clean, dir); err != nil || len(b.Applications) != 3 {
		t.Fatalf("got %+v, %v", b, err)
	}
	must.Pass(t, os.Rename(write(t, "PK\x03\x04"), filepath.Join(dir, "c.zip")))
	_, err := assemble(t, name, clean, dir)
	expectError(t, err, "c.zip")
}

func TestAnAddressThatOthersCannotReachIsRefused(t *testing.T) {
	good := applications(t)
	for address, cause := range map[string]string{
		"http://0.0.0.0:7100": "only where it listens", "http://[::]:7100": "only where it listens", "http://:7100": "only where it listens",
		"http://localhost:7100": "only from its own machine",
	} {
		_, err := assemble(t, name, clean, good[1], apply(t, 0, Application{Chain: name, Role: Anchor, Address: address}))
		expectError(t, err, cause)
	}
	local := apply(t, 3, Application{Chain: name, Role: Validator, Stake: 1, Address: "127.0.0.1:7201"})
	_, err := assemble(t, name, clean, append(good, local)...)
	expectError(t, err, "127.0.0.1:7201 can be reached only")
	must.Get(assemble(t, name, clean, good[0], good[2], local))
	expectError(t, Apply(t.TempDir(), &Application{Chain: name, Role: Anchor, Address: "http://0.0.0.0:7100"}, nil, nil), "--advertise")
}

func TestJoiningAgainTakesTheAnchorsNewURLButKeepsTheOperatorsOwn(t *testing.T) {
	dir, config := filepath.Join(t.TempDir(), "home"), home.DefaultConfig()
	own := &Application{Chain: name, Role: Validator, Stake: 1, Address: "c.example:7201"}
	must.Pass(t, Apply(dir, own, &config, func(key *keys.Private) error { return home.CreateNode(dir, key, config, nil) }))
	must.Pass(t, os.MkdirAll(filepath.Join(dir, home.DataDir, "lost+found"), 0o700)) // as on a disk of its own
	join := func(published, want string) {
		anchor := apply(t, 0, Application{Chain: name, Role: Anchor, Address: published})
		must.Get(must.Get(assemble(t, name, clean, anchor, filepath.Join(dir, ApplicationFile))).Join(dir))
		if got := must.Get(home.LoadNode(dir)).Config.Anchor.URL; got != want {
			t.Errorf("with %s published, the home has %s", published, got)
		}
	}
	join("http://typo.example", "http://typo.example")
	join("http://anchor.example", "http://anchor.example")
	edit(t, filepath.Join(dir, home.ConfigFile), strings.NewReplacer("anchor.example", "proxy.example").Replace)
	join("http://moved.example", "http://proxy.example")
}
