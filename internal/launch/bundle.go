package launch

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/payments/ledger"
)

const applicationsDir = "applications"

// A Bundle is the folder that the coordinator hands to everyone: the genesis file, the
// opening balances and the applications.
type Bundle struct {
	Dir          string
	Genesis      *chain.Genesis
	AnchorURL    string
	Applications map[chain.Key]*Application
	Accounts     int
	Supply       uint64
}

// Assemble writes a bundle to dir. terms has the rules, and the applications give the anchor and the validators.
func Assemble(dir string, terms chain.Genesis, applicationPaths []string, wallets ledger.Opening, progress Progress) (*Bundle, error) {
	genesisPath := filepath.Join(dir, home.GenesisFile)
	if _, err := os.Lstat(genesisPath); err == nil {
		return nil, fmt.Errorf("%s already holds a chain; choose a new folder", dir)
	}
	terms.Name = Name(terms.Name)
	b := &Bundle{Dir: dir, Genesis: &terms}
	anchor, validators, err := b.admit(applicationPaths)
	if err != nil {
		return nil, err
	}
	if err := checkReach(b.AnchorURL, validators); err != nil {
		return nil, err
	}
	if len(validators) > terms.MaxValidators {
		return nil, fmt.Errorf("%d validators have applied, but the set has room for %d; raise --max-validators", len(validators), terms.MaxValidators)
	}
	terms.Anchor, terms.Validators = anchor, validators
	terms.LedgerRoot, err = b.count(progress.of("Hashed", wallets))
	if err != nil {
		return nil, err
	}
	if _, err := genesis.Marshal(genesisPath, &terms); err != nil {
		return nil, err
	}
	// An attempt that was cut short may have left other applications.
	folder := filepath.Join(dir, applicationsDir)
	left, _ := filesIn(folder)
	if slices.ContainsFunc(left, func(path string) bool {
		a, err := ReadApplication(path)
		return err != nil || filepath.Base(path) != a.Key.String()+".toml" || b.Applications[a.Key] == nil
	}) {
		return nil, fmt.Errorf("%s holds other files; choose a new folder for the result", folder)
	}
	if err := errors.Join(disk.MakeFolder(dir, 0o755), disk.MakeFolder(folder, 0o755)); err != nil {
		return nil, err
	}
	for key, a := range b.Applications {
		if err := a.Write(filepath.Join(folder, key.String()+".toml")); err != nil {
			return nil, err
		}
	}
	if err := wholefile.Write(filepath.Join(dir, home.AccountsFile), 0o644, func(w io.Writer) error {
		return ledger.WriteOpening(w, progress.of("Wrote", wallets))
	}); err != nil {
		return nil, err
	}
	// The genesis file comes last, so that a bundle that has one is whole.
	return b, home.WriteGenesis(genesisPath, &terms)
}

// Verify reads a bundle, and checks that its genesis file follows from its applications and balances.
func Verify(dir string, progress Progress) (b *Bundle, err error) {
	b = &Bundle{Dir: dir}
	b.Genesis, err = genesis.Read(filepath.Join(dir, home.GenesisFile))
	if err != nil {
		return nil, err
	}
	paths, err := filesIn(filepath.Join(dir, applicationsDir))
	if err != nil {
		return nil, err
	}
	anchor, validators, err := b.admit(paths)
	if err != nil {
		return nil, err
	}
	if anchor != b.Genesis.Anchor {
		return nil, fmt.Errorf("the genesis file names the anchor %s, but %s applied", b.Genesis.Anchor, anchor)
	}
	for _, v := range b.Genesis.Validators {
		if !slices.Contains(validators, v) {
			return nil, fmt.Errorf("validator %s did not apply for a stake of %d at %q, which the genesis file gives it", v.Key, v.Stake, v.Address)
		}
	}
	for _, v := range validators {
		if !b.Genesis.Set().Has(v.Key) {
			return nil, fmt.Errorf("validator %s applied, but the genesis file leaves it out of the set", v.Key)
		}
	}
	path := filepath.Join(dir, home.AccountsFile)
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if root, err := b.count(progress.of("Checked", ledger.ReadOpening(file))); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if root != b.Genesis.LedgerRoot {
		return nil, fmt.Errorf("%s holds other balances than the genesis file commits to", path)
	}
	return b, nil
}

// Opens reports whether the chain starts with exactly these balances, as ReadBalances returns them.
func (b *Bundle) Opens(wallets ledger.Opening, progress Progress) (bool, error) {
	root, err := ledger.Root(progress.of("Compared", wallets), b.Genesis.FeeAccount)
	return root == b.Genesis.LedgerRoot, err
}

// count returns an opening's root. Its addresses must rise, which shows that none is listed twice.
func (b *Bundle) count(opening ledger.Opening) (chain.Hash, error) {
	var last chain.Key
	return ledger.Root(ledger.Checked(ledger.ForNewChain(opening), func(wallet ledger.Wallet) error {
		if wallet.Address.Compare(last) <= 0 {
			return fmt.Errorf("the address %s is listed twice, or out of order", wallet.Address)
		}
		last, b.Accounts, b.Supply = wallet.Address, b.Accounts+1, b.Supply+wallet.Balance
		return nil
	}), b.Genesis.FeeAccount)
}

// admit reads applications from files and folders. The validators are in the order of their keys.
func (b *Bundle) admit(paths []string) (anchor chain.Key, validators []chain.Validator, err error) {
	if paths, err = filesIn(paths...); err != nil {
		return anchor, nil, err
	}
	b.Applications = map[chain.Key]*Application{}
	keyIn, addressIn, anchorIn := map[chain.Key]string{}, map[string]string{}, ""
	for _, path := range paths {
		a, err := ReadApplication(path)
		switch known := b.Applications[a.Key]; {
		case err != nil:
			return anchor, nil, fmt.Errorf("%w\nEvery file among the applications must be one, so have it mended or move it elsewhere", err)
		case a.Chain != b.Genesis.Name:
			return anchor, nil, fmt.Errorf("%s is for the chain %q, not for %q", path, a.Chain, b.Genesis.Name)
		case known != nil && *known == *a:
			continue
		case known != nil:
			return anchor, nil, fmt.Errorf("%s and %s are different applications of one key; keep the one that its owner means", keyIn[a.Key], path)
		case a.Address != "" && addressIn[a.Address] != "":
			return anchor, nil, fmt.Errorf("%s and %s both give the address %s", addressIn[a.Address], path, a.Address)
		case a.Role == Anchor && anchorIn != "":
			return anchor, nil, fmt.Errorf("%s and %s both apply to be the anchor", anchorIn, path)
		case a.Role == Anchor:
			anchor, anchorIn, b.AnchorURL = a.Key, path, a.Address
		}
		b.Applications[a.Key], keyIn[a.Key], addressIn[a.Address] = a, path, path
	}
	for _, key := range slices.SortedFunc(maps.Keys(b.Applications), chain.Key.Compare) {
		if a := b.Applications[key]; a.Role == Validator {
			validators = append(validators, chain.Validator{Key: key, Stake: a.Stake, Address: a.Address})
		}
	}
	switch {
	case anchorIn == "":
		return anchor, nil, errors.New("none of the applications is the anchor's, which 'kestrel launch apply --anchor' makes")
	case !slices.ContainsFunc(validators, func(v chain.Validator) bool { return v.Address != "" }):
		return anchor, nil, errors.New("none of the applications is from a validator that the others can dial")
	}
	return anchor, validators, nil
}

// filesIn replaces each folder by all the files in it and beneath it, whatever they are called, but for those that systems leave.
func filesIn(paths ...string) (files []string, err error) {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if !info.IsDir() {
			files = append(files, path)
			continue
		}
		entries, err := os.ReadDir(path)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if litter.MatchString(entry.Name()) {
				continue
			}
			within, err := filesIn(filepath.Join(path, entry.Name()))
			if err != nil {
				return nil, err
			}
			files = append(files, within...)
		}
	}
	return files, nil
}

var litter = regexp.MustCompile(`(?i)^(\.|thumbs\.db$|desktop\.ini$)|:Zone\.Identifier$`)
