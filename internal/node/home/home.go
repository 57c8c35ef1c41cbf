// Package home owns the folder of a node, a signer or the anchor: its key, its config,
// its genesis file, and the lock that keeps a second process out.
package home

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/keys"
)

// The names inside a home. A running process writes only under the last three, and in KeysDir.
const (
	KeyFile      = "key.toml"
	TokenFile    = "token"
	ConfigFile   = "config.toml"
	GenesisFile  = "genesis.toml"
	AccountsFile = "accounts.csv"
	APIKeysFile  = "api-keys.toml"
	LockFile     = "lock"
	DataDir      = "data"
	SignerDir    = "signer"
	ArchiveDir   = "archive"
)

// A Home is what a node's folder and the anchor's have in common.
type Home struct {
	Dir     string
	Key     *keys.Private
	Genesis *chain.Genesis
}

// A Node is a validator's or follower's home.
type Node struct {
	Home
	Config Config
}

// An Anchor is the anchor's home.
type Anchor struct {
	Home
	Config AnchorConfig
	// Token lets its bearer admit, register and remove validators, and set faults.
	Token string
}

// CreateNode makes a node's home. Before a launch there is no genesis.
// It writes no signing record: only the anchor's log can say that a key has never signed.
func CreateNode(dir string, key *keys.Private, config Config, genesis *chain.Genesis) error {
	if err := prepare(dir, &config, genesis); err != nil {
		return err
	}
	if err := disk.MakeFolder(filepath.Join(dir, SignerDir), 0o700); err != nil {
		return err
	}
	// The key comes last, so that a home that has one is whole.
	return WriteKey(filepath.Join(dir, KeyFile), key)
}

// CreateAnchor makes the anchor's home, with the operator's token.
func CreateAnchor(dir string, key *keys.Private, config AnchorConfig, genesis *chain.Genesis, token string) error {
	if err := prepare(dir, &config, genesis); err != nil {
		return err
	}
	if err := wholefile.WriteBytes(filepath.Join(dir, TokenFile), 0o600, []byte(token+"\n")); err != nil {
		return err
	}
	return WriteKey(filepath.Join(dir, KeyFile), key)
}

func prepare(dir string, config tomlfile.Document, genesis *chain.Genesis) error {
	if _, err := os.Lstat(filepath.Join(dir, KeyFile)); err == nil {
		return fmt.Errorf("%s already holds a key; choose a new folder", dir)
	}
	if err := disk.MakeFolder(dir, 0o700); err != nil {
		return err
	}
	if genesis != nil {
		if err := WriteGenesis(filepath.Join(dir, GenesisFile), genesis); err != nil {
			return err
		}
	}
	return WriteConfig(dir, config)
}

// WriteConfig checks a home's settings and saves them.
func WriteConfig(dir string, config tomlfile.Document) error {
	return save(filepath.Join(dir, ConfigFile), 0o644, tomlfile.Marshal, config)
}

// LoadNode reads and checks a node's home. It changes nothing and takes no lock.
func LoadNode(dir string) (*Node, error) {
	if IsSigner(dir) {
		return nil, fmt.Errorf("%s is a signer's home, not a node's", dir)
	}
	n := &Node{Config: DefaultConfig()}
	n.Config.Version = 0 // the one key that must be there, so that an emptied file is noticed
	if err := n.load(dir, &n.Config); err != nil {
		if _, notAnchor := LoadAnchor(dir); notAnchor == nil {
			return nil, fmt.Errorf("%s is the anchor's home, not a node's", dir)
		}
		return nil, err
	}
	if err := n.checkMoveEnded(); err != nil {
		return nil, err
	}
	return n, nil
}

// LoadKeyless is LoadNode for a reader of its data, which needs no key.
func LoadKeyless(dir string) (n *Node, err error) {
	n = &Node{Home: Home{Dir: dir}, Config: DefaultConfig()}
	if err = tomlfile.Read(n.Path(ConfigFile), &n.Config); err == nil {
		n.Genesis, err = genesis.Read(n.Path(GenesisFile))
	}
	return n, err
}

// LoadAnchor reads and checks the anchor's home. It changes nothing and takes no lock.
func LoadAnchor(dir string) (a *Anchor, err error) {
	a = &Anchor{Config: DefaultAnchorConfig()}
	a.Config.Version = 0
	a.Token, err = readToken(filepath.Join(dir, TokenFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s is not an anchor's home: %w", dir, err)
	} else if err != nil {
		return nil, err
	}
	if err := a.load(dir, &a.Config); err != nil {
		return nil, err
	}
	if key := a.Key.Public(); key != a.Genesis.Anchor {
		return nil, fmt.Errorf("%s names the anchor %s, but %s holds the key of %s",
			a.Path(GenesisFile), a.Genesis.Anchor, a.Path(KeyFile), key)
	}
	return a, nil
}

const minTokenBytes = 16

func readToken(path string) (string, error) {
	token, err := keyfile.ReadToken(path)
	if err == nil && len(token) < minTokenBytes {
		return "", fmt.Errorf("%s holds %d characters, which anyone could guess; a token needs %d or more, so the file may be cut short", path, len(token), minTokenBytes)
	}
	return token, err
}

func (h *Home) load(dir string, config tomlfile.Document) (err error) {
	h.Dir = dir
	h.Key, err = keyfile.Read(h.Path(KeyFile))
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s is not a home: %w", dir, err)
	} else if err != nil {
		return err
	}
	if err := tomlfile.Read(h.Path(ConfigFile), config); err != nil {
		return err
	}
	h.Genesis, err = genesis.Read(h.Path(GenesisFile))
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w; a home that has applied to launch a chain gets it from 'kestrel launch join'", err)
	}
	return err
}

// Path resolves a name against the home, unless it is absolute.
func (h *Home) Path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(h.Dir, name)
}

// Lock keeps other processes out of the home until the result is closed or this process ends.
// It also syncs the home and the other named files, since a power cut can empty a fresh copy.
func (h *Home) Lock(others ...string) (io.Closer, error) {
	lock, err := h.lockFolder(DataDir)
	if err != nil {
		return nil, err
	}
	if err := h.syncWith(disk.SyncPath, others); err != nil {
		return nil, errors.Join(fmt.Errorf("sync %s: %w", h.Dir, err), lock.Close())
	}
	return lock, nil
}

// LockSigner keeps other processes from the signing record. The home's lock goes with an emptied
// data folder, and two homes may link to one signer folder.
func (n *Node) LockSigner() (io.Closer, error) { return n.lockFolder(SignerDir) }

// LockArchive keeps other processes from the archive, which may be on a disk that two homes link to.
func (n *Node) LockArchive() (io.Closer, error) { return n.lockFolder(ArchiveDir) }

func (h *Home) lockFolder(name string) (io.Closer, error) {
	if err := disk.MakeFolder(h.Path(name), 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(h.Path(name), LockFile))
	held, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", h.Path(name), err)
	}
	if !held {
		return nil, fmt.Errorf("another process is running on %s; stop it first", h.Path(name))
	}
	return lock, nil
}

// syncWith leaves out what else a home may hold, such as logs.
func (h *Home) syncWith(sync func(path string) error, others []string) error {
	paths := []string{h.Dir, filepath.Join(h.Dir, "..")}
	for _, name := range append([]string{KeyFile, TokenFile, ConfigFile, GenesisFile}, others...) {
		paths = append(paths, h.Path(name), filepath.Dir(h.Path(name)))
	}
	for _, folder := range []string{h.Path(SignerDir), h.Path(DataDir)} {
		// What can't be listed can't be opened either, and that gives the better error.
		_ = fs.WalkDir(os.DirFS(folder), ".", func(name string, _ fs.DirEntry, _ error) error {
			paths = append(paths, filepath.Join(folder, name))
			return nil
		})
	}
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		err := sync(path)
		if failed := (*fs.PathError)(nil); disk.IsUnreadable(err) && errors.As(err, &failed) && failed.Op != "sync" {
			continue // a file that won't open has nothing to sync, and its reader knows whether the node can do without it
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

// OpenAccounts opens the file of opening balances.
func (n *Node) OpenAccounts() (io.ReadSeekCloser, error) {
	return os.Open(n.Path(n.Config.Storage.Accounts))
}
