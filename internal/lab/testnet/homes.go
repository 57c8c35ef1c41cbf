package testnet

import (
	"fmt"
	"os"
	"path/filepath"

	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/node/home"
)

// AnchorHome returns where a cluster in dir keeps the anchor.
func AnchorHome(dir string) string { return filepath.Join(dir, "anchor") }

// NodeHome returns where a cluster in dir keeps node i.
func NodeHome(dir string, i int) string { return filepath.Join(dir, fmt.Sprintf("node%d", i)) }

// AnchorURL returns where others reach the anchor.
func (p *Plan) AnchorURL() string { return "http://" + p.Anchor.Public }

// WriteAnchor makes the anchor's home under dir.
func (p *Plan) WriteAnchor(dir string) error {
	config := home.DefaultAnchorConfig()
	config.Listen = p.Anchor.Listen
	return home.CreateAnchor(AnchorHome(dir), p.AnchorKey, config, p.Genesis, p.Token)
}

// WriteNode makes node i's home under dir, with config but for its addresses.
func (p *Plan) WriteNode(dir string, i int, config home.Config) error {
	node := p.Nodes[i]
	config.Peers.Listen, config.Peers.Advertise = node.Peers.Listen, node.Peers.Public
	config.API.Listen, config.Anchor.URL = node.API.Listen, p.AnchorURL()
	if p.accountsShared {
		config.Storage.Accounts = p.accountsPath
	}
	if err := home.CreateNode(NodeHome(dir, i), node.Key, config, p.Genesis); err != nil || p.accountsShared {
		return err
	}
	// A hard link takes no space, and still leaves the home whole when it is copied away.
	if err := os.Link(p.accountsPath, filepath.Join(NodeHome(dir, i), home.AccountsFile)); err != nil {
		return err
	}
	return wholefile.SyncFolder(NodeHome(dir, i))
}

// WriteAll makes the accounts file and every home under dir.
func (p *Plan) WriteAll(dir string, config home.Config) error {
	if err := p.WriteAccounts(dir, ""); err != nil {
		return err
	}
	for i := range p.Nodes {
		if err := p.WriteNode(dir, i, config); err != nil {
			return err
		}
	}
	return p.WriteAnchor(dir)
}
