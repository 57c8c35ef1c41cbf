package home

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/keyfile"
	"harbor.example/kestrel/keys"
)

// A Move says where a node's key is to go.
type Move struct {
	// Dir is the signer's new home. It will listen at Listen, and the node will dial Address.
	Dir, Listen, Address string
	Passphrase           string
	Standby              bool
}

// MoveKey makes a signer's home with the key of a stopped node, and gives the node a key of its own, which the signer allows.
// The node's record stays, as its copy. The old key file goes last, so a move that was cut short can be run again.
func MoveKey(from string, move Move) (*Signer, error) {
	n := &Node{Config: DefaultConfig()}
	if err := n.load(from, &n.Config); err != nil {
		return nil, err
	}
	if link := n.Config.Signer; link != nil && link.Key != n.Key.Public() {
		return nil, fmt.Errorf("the key of %s has moved already, to the signer at %s", from, link.Address)
	}
	lock, err := n.LockSigner()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	config, err := n.configWithSigner(move.Address)
	if err != nil {
		return nil, err
	}
	s, err := n.createSigner(move)
	if err != nil {
		return nil, err
	}
	own := keys.Generate()
	if err := s.Allow(own.Public()); err != nil {
		return nil, err
	}
	if err := replaceTarget(n.Path(ConfigFile), func(path string, mode fs.FileMode) error { return wholefile.WriteBytes(path, mode, config) }); err != nil {
		return nil, err
	}
	return s, replaceTarget(n.Path(KeyFile), func(path string, _ fs.FileMode) error { return WriteKey(path, own) })
}

// replaceTarget follows a link, or the validator's key would stay where that pointed.
func replaceTarget(path string, write func(string, fs.FileMode) error) error {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(target)
	if err != nil {
		return err
	}
	return write(target, info.Mode().Perm())
}

// configWithSigner adds to the text, which keeps the operator's comments.
func (n *Node) configWithSigner(address string) ([]byte, error) {
	path := n.Path(ConfigFile)
	text, err := tomlfile.ReadFile(path)
	if err != nil || n.Config.Signer != nil {
		return text, err
	}
	table, err := toml.Marshal(map[string]SignerLink{"signer": {address, n.Key.Public()}})
	if err != nil {
		return nil, err
	}
	text = fmt.Appendf(nil, "%s\n\n%s", bytes.TrimSpace(tomlfile.Plain(text)), table)
	return text, tomlfile.Parse(path, text, new(DefaultConfig()))
}

func (n *Node) createSigner(move Move) (*Signer, error) {
	s := &Signer{Home: Home{Dir: move.Dir, Key: n.Key, Genesis: n.Genesis}, Public: n.Key.Public()}
	s.Config = SignerConfig{
		Version: tomlfile.Version, Listen: move.Listen, Standby: move.Standby, Anchor: SignersAnchor{n.Config.Anchor.URL, n.Config.Anchor.Key}, Log: n.Config.Log,
		Node: SignedFor{Address: n.Config.Peers.Address(), API: n.Config.reachableAPI()},
	}
	config, err := tomlfile.Marshal(s.Path(SignerConfigFile), &s.Config)
	if err != nil {
		return nil, err
	}
	if err := s.checkUnused(move); err != nil {
		return nil, err
	}
	key, err := keyfile.MarshalSealed(s.Path(KeyFile), n.Key, move.Passphrase)
	if err != nil {
		return nil, err
	}
	if err := disk.MakeFolder(s.Dir, 0o700); err != nil {
		return nil, err
	}
	if err := errors.Join(wholefile.WriteBytes(s.Path(SignerConfigFile), 0o644, config), WriteGenesis(s.Path(GenesisFile), s.Genesis)); err != nil {
		return nil, err
	}
	return s, wholefile.WriteBytes(s.Path(KeyFile), 0o600, key)
}

// checkUnused passes a folder with no key, and the home that an earlier try made for this one, until a signer has run there.
func (s *Signer) checkUnused(move Move) error {
	there, err := keyfile.Public(s.Path(KeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, err := os.Stat(s.Path(SignerDir)); there == s.Public && IsSigner(s.Dir) && errors.Is(err, fs.ErrNotExist) {
		_, err := keyfile.Open(s.Path(KeyFile), func() (string, error) { return move.Passphrase, nil })
		if err != nil {
			return fmt.Errorf("%s already holds this key, under another passphrase: %w", s.Dir, err)
		}
		return nil
	}
	return fmt.Errorf("%s already holds a key; choose a new folder", s.Dir)
}

// reachableAPI guesses the node's host from the address that it publishes, if its API listens on all of them.
func (f *Config) reachableAPI() string {
	host, port, _ := net.SplitHostPort(f.API.Listen) // Check has parsed it
	if host == "" || net.ParseIP(host).IsUnspecified() {
		published, _, _ := net.SplitHostPort(f.Peers.Advertise)
		host = cmp.Or(published, "127.0.0.1")
	}
	return "http://" + net.JoinHostPort(host, port)
}

func (n *Node) checkMoveEnded() error {
	if link := n.Config.Signer; link != nil && link.Key == n.Key.Public() {
		return fmt.Errorf("%s still holds the key that its signer should have; run 'kestrel signer init' to finish the move", n.Path(KeyFile))
	}
	return nil
}
