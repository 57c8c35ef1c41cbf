package home

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/apikey"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/base/wholefile"
)

// TLSConfig is a node's [api.tls] table, or the anchor's [tls].
type TLSConfig struct {
	Listen      string `toml:"listen" comment:"Where to serve the API with TLS, beside the plain address."`
	Certificate string `toml:"certificate" comment:"PEM files, relative to this folder. They are reread when they change."`
	Key         string `toml:"key"`
}

// doorConfig is what the settings of the two APIs have in common.
type doorConfig struct {
	// table begins each setting's name.
	table    string
	proxies  []string
	needsKey *string
	tls      *TLSConfig
}

func (f *APIConfig) door() doorConfig {
	return doorConfig{"api.", f.TrustedProxies, &f.NeedsKey, f.TLS}
}
func (f *AnchorConfig) door() doorConfig { return doorConfig{"", f.TrustedProxies, &f.NeedsKey, f.TLS} }

func (d doorConfig) check(c *tomlfile.Checker) {
	_, err := intake.ParseProxies(d.proxies)
	c.That(err == nil, d.table+"trusted_proxies", "%v", err)
	*d.needsKey = tomlfile.Word(*d.needsKey)
	c.That(slices.Contains([]intake.Need{"", intake.NeedNone, intake.NeedOperator, intake.NeedAll}, intake.Need(*d.needsKey)),
		d.table+"needs_key", "is %q; want none, operator or all", *d.needsKey)
	if d.tls != nil {
		c.Listen(d.table+"tls.listen", &d.tls.Listen)
		c.That(d.tls.Certificate != "", d.table+"tls.certificate", "is missing; want a PEM file's path")
		c.That(d.tls.Key != "", d.table+"tls.key", "is missing; want a PEM file's path")
	}
}

// OpenDoor reads what the API's settings name, and binds the address for TLS. The files are reread until ctx ends.
func (n *Node) OpenDoor(ctx context.Context, log *slog.Logger) (intake.Door, error) {
	revoked := n.revokedKeys(n.Identity(), n.Config.Witness, SignerDir)
	return n.openDoor(ctx, n.Config.API.door(), revoked, log, apikey.Key{Name: "of the home", Hash: apikey.Hash(n.OwnAPIKey()), Share: 10, Operator: true})
}

// OwnAPIKey is an operator's, and is known to whoever can read the node's private key. Commands that are given the home use it.
func (n *Node) OwnAPIKey() string {
	return apikey.Prefix + chain.Digest("kestrel/own-api-key/v1", []chain.Hash{n.Key.Seed()}).String()
}

// ReadAPIKeys returns a home's list, less the keys that its server remembers as revoked.
func ReadAPIKeys(dir string) (*apikey.List, error) {
	path := filepath.Join(dir, APIKeysFile)
	text, err := tomlfile.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	list, err := apikey.Parse(path, text)
	if err != nil {
		return nil, err
	}
	marks, err := fs.Glob(os.DirFS(dir), revokedKeysDir+"/*")
	list.RemoveNamed(marks)
	return list, err
}

// CopyAPIKeys gives another member's home this one's keys, if it has any.
func (a *Anchor) CopyAPIKeys(dir string) error {
	list, err := ReadAPIKeys(a.Dir)
	if err != nil || len(list.Keys) == 0 {
		return err
	}
	text, err := tomlfile.Marshal(a.Path(APIKeysFile), list)
	if err != nil {
		return err
	}
	return wholefile.WriteBytes(filepath.Join(dir, APIKeysFile), 0o644, text)
}

// OpenDoor is as a node's.
func (a *Anchor) OpenDoor(ctx context.Context, log *slog.Logger) (intake.Door, error) {
	return a.openDoor(ctx, a.Config.door(), a.revokedKeys(a.Genesis.Anchor, a.Config.Witness, DataDir), log)
}

const revokedKeysDir = "revoked-keys"

// revokedKeys has two places. The witness's outlasts a restore of the home, and the home's a reboot after that.
func (h *Home) revokedKeys(server chain.Key, witness WitnessFolder, witnessed string) apikey.Memory {
	return apikey.Memory{Server: server, Places: []func() (disk.Dir, error){
		func() (disk.Dir, error) { return witness.Open(h.Path(witnessed)) },
		func() (disk.Dir, error) { return disk.OS(h.Path(revokedKeysDir)) },
	}}
}

func (h *Home) openDoor(ctx context.Context, d doorConfig, revoked apikey.Memory, log *slog.Logger, own ...apikey.Key) (door intake.Door, err error) {
	if door.Proxies, err = intake.ParseProxies(d.proxies); err != nil {
		return door, err
	}
	if door.Gate, err = intake.OpenGate(ctx, intake.Need(*d.needsKey), h.Path(APIKeysFile), revoked, log, own...); err != nil || d.tls == nil {
		return door, err
	}
	if door.Secure, err = intake.ListenTLS(ctx, d.tls.Listen, h.Path(d.tls.Certificate), h.Path(d.tls.Key), log); err != nil {
		return door, fmt.Errorf("%stls in %s: %w", d.table, h.Path(ConfigFile), err)
	}
	log.Info("serving the API with TLS", "address", door.Secure.Addr().String())
	return door, nil
}
