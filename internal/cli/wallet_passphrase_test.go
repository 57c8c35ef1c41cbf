package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
)

func TestAKeyWithAPassphrase(t *testing.T) {
	slow.NeedsFaultsTag(t)
	s, key := shell{t: t, dir: t.TempDir()}, devnettest.Wallet(0)
	s.write("typed", "caf\u00e9 noir\n")
	s.write("saved", "\ufeffcafe\u0301 noir\r\n")
	s.write("other", "tea")
	holdsSeed := func() bool {
		return strings.Contains(string(must.Get(os.ReadFile(filepath.Join(s.dir, "wallet.toml")))), chain.Hash(key.Seed()).String())
	}
	s.says("wallet new --test-wallet 0 --passphrase-file typed")
	if holdsSeed() {
		t.Error("the secret is in the clear")
	}
	s.says("wallet address", strings.TrimSpace(s.says("wallet new --test-wallet 0 --key plain.toml")))
	pay := "wallet pay " + key.Public().String() + " 1"
	s.fails(pay, "--passphrase-file")
	s.fails(pay+" --passphrase-file other", "passphrase is wrong")
	s.says("wallet passphrase --passphrase-file saved --new-passphrase-file other")
	s.fails(pay+" --passphrase-file other", "say which chain")
	s.says("wallet passphrase --passphrase-file other --remove")
	if !holdsSeed() {
		t.Error("the key did not come back")
	}
}
