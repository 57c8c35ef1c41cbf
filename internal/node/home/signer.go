package home

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wait"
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
	// handoverFile is there from a command's wish until the running signer has met it.
	handoverFile = "handover"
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
	Version int           `toml:"version" comment:"A Kestrel signer's settings."`
	Listen  string        `toml:"listen" comment:"Where its node connects. Only allowed nodes are served, but keep it on a private network."`
	Standby bool          `toml:"standby" comment:"Let a second allowed node follow the chain, and take over when the first falls silent. See docs/signer.md for what that costs."`
	Node    SignedFor     `toml:"node" comment:"The signer itself calls nobody. This table and the next are for 'kestrel register' and 'kestrel rules approve'."`
	Anchor  SignersAnchor `toml:"anchor"`
	Log     LogConfig     `toml:"log"`
}

// SignersAnchor is a signer's [anchor] table.
type SignersAnchor struct {
	URL string     `toml:"url" comment:"As at the node."`
	Key *chain.Key `toml:"key,omitempty"`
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
	n.Config.Anchor.URL, n.Config.Anchor.Key = s.Config.Anchor.URL, s.Config.Anchor.Key
	n.Config.Peers.Advertise, n.Config.Peers.Hidden = s.Config.Node.Address, s.Config.Node.Address == ""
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

// PartnerOf returns the only other node that may use the signer, or zero if there are more or none.
func (s *Signer) PartnerOf(node chain.Key) (partner chain.Key) {
	allowed, err := os.ReadDir(s.Path(allowedDir))
	others := slices.DeleteFunc(allowed, func(file os.DirEntry) bool { return file.Name() == node.String() })
	if err != nil || len(others) != 1 || partner.UnmarshalText([]byte(others[0].Name())) != nil {
		return chain.Key{}
	}
	return partner
}

// Allow lets a node use the signer.
func (s *Signer) Allow(node chain.Key) error {
	if node == s.Public {
		return errors.New("that is the validator's key; give the node's own, which is in its key.toml")
	}
	if node.Forgeable() {
		return errors.New("anyone can sign for that key")
	}
	if err := errors.Join(s.markDenial(node, false), disk.MakeFolder(s.Path(allowedDir), 0o700)); err != nil {
		return err
	}
	return wholefile.WriteBytes(s.allowance(node), 0o600, nil)
}

// WantsHandover reports a wish that is still open. One that a killed command has left behind lapses.
func (s *Signer) WantsHandover() bool {
	info, err := os.Lstat(s.Path(handoverFile))
	return err == nil && time.Since(info.ModTime()) < 2*HandoverPatience
}

// HandoverPatience is how long a command waits for a standby.
const HandoverPatience = 3 * time.Second

// EndHandover ends the wish.
func (s *Signer) EndHandover() error { return os.RemoveAll(s.Path(handoverFile)) }

// Handover returns once a standby has the lease.
func (s *Signer) Handover(ctx context.Context) error {
	if !s.Config.Standby {
		return fmt.Errorf("the signer takes no standby; set standby = true in %s, and restart it", s.Path(SignerConfigFile))
	}
	if err := os.WriteFile(s.Path(handoverFile), nil, 0o600); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, HandoverPatience)
	defer cancel()
	for s.WantsHandover() && wait.For(ctx, 10*time.Millisecond) == nil {
	}
	if os.Remove(s.Path(handoverFile)) == nil {
		return errors.New("no standby took over, so nothing has changed; the signer and the anchor must be running, and the standby's status must be well")
	}
	return nil
}
