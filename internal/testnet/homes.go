package testnet

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/disk"
	"harbor.example/kestrel/internal/home"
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
	return disk.SyncFolder(NodeHome(dir, i))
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

// ManifestFile is the name of the Manifest beside a cluster's homes.
const ManifestFile = "testnet.json"

// A Manifest tells programs where a cluster is.
type Manifest struct {
	Anchor  AnchorEntry `json:"anchor"`
	Nodes   []NodeEntry `json:"nodes"`
	Wallets int         `json:"wallets"`
	Family  string      `json:"family"`
	Balance uint64      `json:"balance,string"`
}

// An AnchorEntry is the anchor in a Manifest.
type AnchorEntry struct {
	API   string `json:"api"`
	Token string `json:"token"`
	Home  string `json:"home"`
	PID   int    `json:"pid,omitempty"`
}

// A NodeEntry is a node in a Manifest. Stake is its stake at genesis.
type NodeEntry struct {
	API     string      `json:"api"`
	Key     chain.Key   `json:"key"`
	Stake   chain.Stake `json:"stake"`
	Address string      `json:"address"`
	Home    string      `json:"home"`
	PID     int         `json:"pid,omitempty"`
}

// Manifest describes the cluster with its homes under dir.
func (p *Plan) Manifest(dir string) *Manifest {
	m := &Manifest{
		Anchor:  AnchorEntry{API: p.AnchorURL(), Token: p.Token, Home: AnchorHome(dir)},
		Wallets: p.Wallets, Family: p.Family, Balance: Balance(p.Wallets),
	}
	for i, n := range p.Nodes {
		m.Nodes = append(m.Nodes, NodeEntry{
			API: "http://" + n.API.Public, Key: n.Key.Public(), Stake: n.Stake, Address: n.Peers.Public, Home: NodeHome(dir, i),
		})
	}
	return m
}

// Write saves the manifest in one step. Only its owner can read it, since it holds the token.
func (m *Manifest) Write(path string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return disk.WriteFile(path, 0o600, disk.Bytes(append(text, '\n')))
}

// ReadManifest loads a testnet.json or devnet.json.
func ReadManifest(path string) (*Manifest, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var m Manifest
	if err := json.Unmarshal(text, &m); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(m.Nodes) == 0 {
		return nil, fmt.Errorf("%s lists no nodes", path)
	}
	return &m, nil
}
