package home

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/keyfile"
)

func TestErrorsNameTheLineAndKey(t *testing.T) {
	for _, test := range []struct{ file, old, new, want string }{
		{ConfigFile, "relay = false", "rellay = false", "anchor.rellay: unknown key"},
		{ConfigFile, "relay = false", "relay = 'no'", "anchor.relay: want true or false"},
		{ConfigFile, "guests = 32", "guests = -1", "limits.guests: is -1; want 0 to 4096"},
		{ConfigFile, "guests = 32", "guests = '32'", "limits.guests: want a whole number"},
		{ConfigFile, "guests = 32", "guests = 3 2", ""},
		{ConfigFile, "guests = 32", "guests =\u00a032", "a no-break space"},
		{ConfigFile, "'1536MiB'", "'lots'", `storage.retain: "lots" is not a size`},
		{ConfigFile, "'1536MiB'", "-5", "storage.retain: is -5B"},
		{ConfigFile, "'127.0.0.1:7101'", "'7101'", `api.listen: "7101" is not host:port`},
		{ConfigFile, "'127.0.0.1:7101'", "'127.0.0.1:70000'", "api.listen:"},
		{ConfigFile, "advertise = ''", "advertise = '0.0.0.0:7201'", "peers.advertise: \"0.0.0.0:7201\" needs a host"},
		{ConfigFile, "'127.0.0.1:7209'", "':7209'", "peers.extra[0].address:"},
		{ConfigFile, "'http://127.0.0.1:7100'", "'127.0.0.1:7100'", "anchor.url:"},
		{ConfigFile, "'info'", "'loud'", `log.level: is "loud"`},
		{GenesisFile, "version = 1", "version = 2\nshards = 4", "version: is 2, but this program reads version 1"},
		{GenesisFile, "'1m30s'", "90", `epoch: "90" is not a duration`},
		{GenesisFile, "'333ms'", "'2m'", "block_interval:"},
		{GenesisFile, ".123Z", "", "time: needs a zone"},
		{GenesisFile, "'fe00", "'fe", "fee_account: want 64 hex digits, got 62"},
		{GenesisFile, "'fe00", "'0100", "fee_account: is a key that anyone can sign for"},
		{GenesisFile, "fee = 7", "fee = -7", "fee:"},
		{GenesisFile, "max_batch = 9000", "max_batch = 0", "max_batch: is 0"},
		{GenesisFile, "stake = 1125899906842624", "stake = 1125899906842625", "validators[1].stake:"},
		{GenesisFile, "cd" + strings.Repeat("0", 62), nodeKey.Public().String(), "validators[1].key: " + nodeKey.Public().String() + " is listed twice"},
		{KeyFile, "seed = '", "seed = '" + strings.Repeat("0", 64) + "' # ", "seed: does not give the public key"},
	} {
		dir, line := newHome(t), 0
		edit(dir, test.file, func(text string) string {
			before, after, found := strings.Cut(text, test.old)
			if !found {
				t.Fatalf("%s has no %s", test.file, test.old)
			}
			line = 1 + strings.Count(before, "\n")
			return before + test.new + after
		})
		_, err := LoadNode(dir)
		expectError(t, err, fmt.Sprintf("%s:%d: %s", test.file, line, test.want))
	}
}

func TestGenesisHasNoDefaults(t *testing.T) {
	lines := strings.SplitAfter(string(must.Get(os.ReadFile("testdata/v1/"+GenesisFile))), "\n")
	path := filepath.Join(t.TempDir(), GenesisFile)
	for i, line := range lines {
		if key, _, ok := strings.Cut(line, " = "); ok {
			must.Do(os.WriteFile(path, []byte(strings.Join(lines[:i], "")+strings.Join(lines[i+1:], "")), 0o600))
			_, err := genesis.Read(path)
			expectError(t, err, key+":")
		}
	}
}

func FuzzDocuments(f *testing.F) {
	for _, name := range []string{KeyFile, ConfigFile, GenesisFile} {
		f.Add(must.Get(os.ReadFile("testdata/v1/" + name)))
	}
	f.Add([]byte("validators = [{stake = 0}]\npeers.extra = [{address = ''}]\n\"\" = 1"))
	f.Fuzz(func(t *testing.T, text []byte) {
		path, config := filepath.Join(t.TempDir(), "the-file"), DefaultConfig()
		must.Do(os.WriteFile(path, text, 0o600))
		_, genesisErr := genesis.Read(path)
		_, keyErr := keyfile.Read(path)
		for _, err := range []error{tomlfile.Read(path, &config), genesisErr, keyErr} {
			if err != nil && !strings.HasPrefix(err.Error(), path) {
				t.Fatalf("the error does not name the file: %v", err)
			}
		}
	})
}
