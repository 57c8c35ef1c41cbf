package testnet

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wholefile"
)

// ManifestFile is the name of the Manifest beside a cluster's homes.
const ManifestFile = "testnet.json"

// A Manifest tells programs where a cluster is.
type Manifest struct {
	// Anchor is the first of Anchors, which are the anchor's members.
	Anchor  AnchorEntry   `json:"anchor"`
	Anchors []AnchorEntry `json:"anchors"`
	Nodes   []NodeEntry   `json:"nodes"`
	Wallets int           `json:"wallets"`
	Family  string        `json:"family"`
	Balance uint64        `json:"balance,string"`
}

// An AnchorEntry is one member of the anchor in a Manifest.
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
	// Signer is where its signer listens, if it has one.
	Signer    string `json:"signer,omitempty"`
	SignerPID int    `json:"signer_pid,omitempty"`
	Home      string `json:"home"`
	PID       int    `json:"pid,omitempty"`
}

// Manifest describes the cluster with its homes under dir.
func (p *Plan) Manifest(dir string) *Manifest {
	m := &Manifest{Wallets: p.Wallets, Family: p.Family, Balance: Balance(p.Wallets)}
	for i, member := range p.Anchors() {
		m.Anchors = append(m.Anchors, AnchorEntry{API: "http://" + member.Public, Token: p.Token, Home: MemberHome(dir, i)})
	}
	m.Anchor = m.Anchors[0]
	for i, n := range p.Nodes {
		m.Nodes = append(m.Nodes, NodeEntry{
			API: "http://" + n.API.Public, Key: n.Key.Public(), Stake: n.Stake, Address: n.Peers.Public, Signer: n.Signer, Home: NodeHome(dir, i),
		})
	}
	return m
}

// AnchorURL lists each member's URL, with commas.
func (m *Manifest) AnchorURL() string {
	var urls []string
	for _, member := range m.Anchors {
		urls = append(urls, member.API)
	}
	return strings.Join(urls, ",")
}

// Write saves the manifest in one step. Only its owner can read it, since it holds the token.
func (m *Manifest) Write(path string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return wholefile.WriteBytes(path, 0o600, append(text, '\n'))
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
	// The file may be from a release with no members, or its owner may have pointed the anchor at a proxy.
	m.Anchors = append([]AnchorEntry{m.Anchor}, m.Anchors[min(1, len(m.Anchors)):]...)
	return &m, nil
}
