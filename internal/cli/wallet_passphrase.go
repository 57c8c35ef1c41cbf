package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/term"

	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/keys"
)

// readPassphrase reads a file's first line, or else asks at the terminal. A flag's value would show in the list of processes.
func readPassphrase(file, flag, prompt string) (string, error) {
	var text []byte
	var err error
	switch stdin := int(os.Stdin.Fd()); {
	case file != "":
		text, err = tomlfile.ReadFile(file)
	case term.IsTerminal(stdin):
		fmt.Fprint(os.Stderr, prompt)
		text, err = term.ReadPassword(stdin)
		fmt.Fprintln(os.Stderr)
	default:
		err = fmt.Errorf("there is no terminal at which to ask for the passphrase; give %s", flag)
	}
	line, _, _ := strings.Cut(string(tomlfile.Plain(text)), "\n")
	if line = strings.TrimSuffix(line, "\r"); err == nil && line == "" {
		err = errors.New("the passphrase is empty")
	}
	return line, err
}

// readNewPassphrase has one that is typed be typed twice, since a slip would lose the key.
func readNewPassphrase(file, flag string) (string, error) {
	passphrase, err := readPassphrase(file, flag, "New passphrase: ")
	if err != nil || file != "" {
		return passphrase, err
	}
	again, err := readPassphrase("", flag, "The same again: ")
	if err == nil && again != passphrase {
		err = errors.New("the two passphrases differ, so nothing was changed")
	}
	return passphrase, err
}

func writeWalletKey(path string, key *keys.Private, passphrase string) error {
	text, err := keyfile.MarshalSealed(path, key, passphrase)
	if err != nil {
		return err
	}
	return wholefile.WriteBytes(path, 0o600, text)
}

type newPassphraseFlags struct {
	NewPassphraseFile string `type:"path" xor:"new" placeholder:"FILE" help:"Read the new passphrase from a file's first line, instead of asking."`
	Remove            bool   `xor:"new" help:"Store the key with no passphrase."`
}

type walletPassphraseCommand struct {
	newPassphraseFlags
	walletFlags
}

func (c *walletPassphraseCommand) Run() error {
	key, err := c.key()
	if err != nil {
		return err
	}
	return c.reseal(c.Key, key)
}

func (c newPassphraseFlags) reseal(file string, key *keys.Private) error {
	path, err := filepath.EvalSymlinks(file) // or only the link would be replaced
	if err != nil {
		return err
	}
	var passphrase string
	if !c.Remove {
		if passphrase, err = readNewPassphrase(c.NewPassphraseFile, "--new-passphrase-file"); err != nil {
			return err
		}
	}
	if err := writeWalletKey(path, key, passphrase); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Wrote %s again. Any copy of it still opens as before.\n", file)
	return nil
}
