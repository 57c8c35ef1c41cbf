package home

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/keyfile"
)

const (
	// SignerConfigFile has a name of its own, so that a signer's home can't be taken for a node's.
	SignerConfigFile = "signer.toml"
	// DefaultSignerListen is only for this machine.
	DefaultSignerListen = "127.0.0.1:7301"
	// allowedDir has an empty file for each node's key. A folder changes under a running signer with no rereading.
	allowedDir = "allowed"
)

// SignerLink is a node's [signer] table.
type SignerLink struct {
	Address string    `toml:"address" comment:"The host:port of the signer that has the validator's key."`
	Key     chain.Key `toml:"key" comment:"That key. The one in key.toml only lets this node use the signer."`
}

func (f *SignerLink) check(c *tomlfile.Checker) {
	if f != nil {
		c.Dial("signer.address", &f.Address)
		c.Key("signer.key", f.Key)
	}
}

// Identity returns the key that peers and the anchor know the node by.
func (n *Node) Identity() chain.Key {
	if link := n.Config.Signer; link != nil {
		return link.Key
	}
	return n.Key.Public()
}

// SignerConfig is a signer's signer.toml.
type SignerConfig struct {
	Version int        `toml:"version" comment:"A Kestrel signer's settings."`
	Listen  string     `toml:"listen" comment:"Where its node connects. Only allowed nodes are served, but keep it on a private network."`
	Node    SignedFor  `toml:"node" comment:"The signer itself calls nobody. This table and the next are for 'kestrel register' and 'kestrel rules approve'."`
	Anchor  AnchorLink `toml:"anchor"`
	Log     LogConfig  `toml:"log"`
}

// SignedFor is a signer's [node] table.
type SignedFor struct {
	Address string `toml:"address" comment:"The host:port that is registered for the validator. Empty means that it hides behind sentries."`
	API     string `toml:"api" comment:"The node's HTTP API as this machine reaches it, which is asked whether the node is ready."`
}

func (f *SignerConfig) Check(c *tomlfile.Checker) {
	c.Version(f.Version)
	c.Listen("listen", &f.Listen)
	if f.Node.Address != "" {
		c.Dial("node.address", &f.Node.Address)
	}
	c.URL("node.api", &f.Node.API)
	c.URLs("anchor.url", &f.Anchor.URL)
	f.Log.Check(c)
}

// A Signer is a signer's home. Its Key is nil until it is unlocked.
type Signer struct {
	Home
	Public chain.Key
	Config SignerConfig
}

// IsSigner reports whether a folder is a signer's home.
func IsSigner(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, SignerConfigFile))
	return err == nil
}

// LoadSigner reads and checks a signer's home. It changes nothing, and needs no passphrase.
func LoadSigner(dir string) (s *Signer, err error) {
	s = &Signer{Home: Home{Dir: dir}, Config: SignerConfig{Listen: DefaultSignerListen, Log: DefaultConfig().Log}}
	if err := tomlfile.Read(s.Path(SignerConfigFile), &s.Config); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a signer's home, which 'kestrel signer init' makes: %w", dir, err)
	} else if err != nil {
		return nil, err
	}
	if s.Public, err = keyfile.Public(s.Path(KeyFile)); err != nil {
		return nil, err
	}
	s.Genesis, err = genesis.Read(s.Path(GenesisFile))
	return s, err
}

// Unlock reads the key. It asks for a passphrase only if the key has one.
func (s *Signer) Unlock(ask func() (string, error)) (err error) {
	s.Key, err = keyfile.Open(s.Path(KeyFile), ask)
	return err
}

// AsNode returns an unlocked signer as the validator that it would be with its key in its node.
func (s *Signer) AsNode() *Node {
	n := &Node{Home: s.Home, Config: DefaultConfig()}
	n.Config.Anchor, n.Config.Peers.Advertise, n.Config.Peers.Hidden = s.Config.Anchor, s.Config.Node.Address, s.Config.Node.Address == ""
	return n
}

// LockRecord keeps other signers from the record.
func (s *Signer) LockRecord() (io.Closer, error) { return s.lockFolder(SignerDir) }

func (s *Signer) allowance(node chain.Key) string {
	return s.Path(filepath.Join(allowedDir, node.String()))
}

// Allows reports whether a node may use the signer.
func (s *Signer) Allows(node chain.Key) bool {
	_, err := os.Lstat(s.allowance(node))
	return err == nil
}

// Allow lets a node use the signer.
func (s *Signer) Allow(node chain.Key) error {
	if node == s.Public {
		return errors.New("that is the validator's key; give the node's own, which is in its key.toml")
	}
	if node.Forgeable() {
		return errors.New("anyone can sign for that key")
	}
	if err := disk.MakeFolder(s.Path(allowedDir), 0o700); err != nil {
		return err
	}
	return wholefile.WriteBytes(s.allowance(node), 0o600, nil)
}

// Deny takes that back.
func (s *Signer) Deny(node chain.Key) error {
	if !s.Allows(node) {
		return fmt.Errorf("%s is not among the keys in %s", node, s.Path(allowedDir))
	}
	return errors.Join(os.Remove(s.allowance(node)), wholefile.SyncFolder(s.Path(allowedDir)))
}
