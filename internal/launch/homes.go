package launch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

// Apply makes a home that has no chain yet, and signs the application in it. create makes the rest of the
// home for a new key. A home that has applied and not yet joined keeps its key, and gets config as its settings.
func Apply(dir string, a *Application, config tomlfile.Document, create func(*keys.Private) error) error {
	path, key := filepath.Join(dir, ApplicationFile), keys.Generate()
	if _, err := os.Lstat(filepath.Join(dir, home.GenesisFile)); err == nil {
		return fmt.Errorf("%s is already the home of a chain; choose a new folder", dir)
	}
	// A mistake in the application leaves nothing behind.
	a.Sign(key)
	if _, err := tomlfile.Marshal(path, a); err != nil {
		return err
	}
	if a.Role == Anchor {
		if err := checkAnchorURL(a.Address); err != nil {
			return err
		}
	}
	earlier, err := ReadApplication(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		err = create(key)
	case earlier.Role != a.Role:
		return fmt.Errorf("%s holds an application for another role; choose a new folder", dir)
	default:
		if key, err = keyfile.Read(filepath.Join(dir, home.KeyFile)); err == nil {
			err = home.WriteConfig(dir, config)
		}
	}
	if err != nil {
		return err
	}
	a.Sign(key)
	return a.Write(path)
}

// Join makes a home that has applied a part of the bundle's chain, and returns its role. It can be run again.
func (b *Bundle) Join(dir string) (role string, err error) {
	own, err := ReadApplication(filepath.Join(dir, ApplicationFile))
	if errors.Is(err, os.ErrNotExist) {
		return "", fmt.Errorf("%s has not applied; use 'kestrel launch apply', or 'kestrel init' for a node that is not in the first set", dir)
	} else if err != nil {
		return "", err
	}
	if included := b.Applications[own.Key]; included == nil || *included != *own {
		return "", fmt.Errorf("the chain does not include this home's application as it stands; send %s to the coordinator", filepath.Join(dir, ApplicationFile))
	}
	if err := checkNoOtherChain(dir, b.Genesis); err != nil {
		return "", err
	}
	if own.Role == Validator {
		if err := errors.Join(b.pointAtAnchor(dir), disk.CopyFile(filepath.Join(b.Dir, home.AccountsFile), filepath.Join(dir, home.AccountsFile))); err != nil {
			return "", err
		}
	}
	return own.Role, home.WriteGenesis(filepath.Join(dir, home.GenesisFile), b.Genesis)
}

// anchorApplicationFile is a validator's copy of the anchor's application, as it was at the last join.
const anchorApplicationFile = "anchor-application.toml"

// pointAtAnchor sets the anchor's URL, unless the operator has chosen one.
func (b *Bundle) pointAtAnchor(dir string) error {
	config, kept := home.DefaultConfig(), filepath.Join(dir, anchorApplicationFile)
	notChosen := []string{config.Anchor.URL}
	if earlier, err := ReadApplication(kept); err == nil {
		notChosen = append(notChosen, earlier.Address)
	}
	if err := tomlfile.Read(filepath.Join(dir, home.ConfigFile), &config); err != nil {
		return err
	}
	if slices.Contains(notChosen, config.Anchor.URL) {
		config.Anchor.URL = b.AnchorURL
	}
	if err := home.WriteConfig(dir, &config); err != nil {
		return err
	}
	return b.Applications[b.Genesis.Anchor].Write(kept)
}

// checkNoOtherChain lets a home join a corrected bundle only while it has never run.
func checkNoOtherChain(dir string, g *chain.Genesis) error {
	if !mayHaveRun(dir) {
		return nil
	}
	joined, err := genesis.Read(filepath.Join(dir, home.GenesisFile))
	if err == nil && joined.ChainID() != g.ChainID() {
		return fmt.Errorf("%s has already run on the chain %s; apply again with a new home", dir, joined.ChainID())
	}
	return err
}

// mayHaveRun is false for a data folder that is only a new disk.
func mayHaveRun(dir string) bool {
	files, err := os.ReadDir(filepath.Join(dir, home.DataDir))
	if err != nil {
		return !errors.Is(err, os.ErrNotExist)
	}
	return slices.ContainsFunc(files, func(f os.DirEntry) bool { return f.Name() != "lost+found" })
}
