package testnet

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/node/home"
)

// AnchorHome returns where a cluster in dir keeps the anchor's first member.
func AnchorHome(dir string) string { return MemberHome(dir, 0) }

// MemberHome returns where a cluster in dir keeps the anchor's member i.
func MemberHome(dir string, i int) string {
	if i == 0 {
		return filepath.Join(dir, "anchor")
	}
	return filepath.Join(dir, group.NameOf(i))
}

// NodeHome returns where a cluster in dir keeps node i.
func NodeHome(dir string, i int) string { return filepath.Join(dir, fmt.Sprintf("node%d", i)) }

// SignerHome returns where a cluster keeps the signer of the node in a home.
func SignerHome(nodeHome string) string { return nodeHome + "-signer" }

// Anchors returns all the anchor's members.
func (p *Plan) Anchors() []Endpoint { return append([]Endpoint{p.Anchor}, p.MoreAnchors...) }

// AnchorURL returns where others reach the anchor: each member's URL, with commas.
func (p *Plan) AnchorURL() string { return p.Manifest("").AnchorURL() }

// WriteAnchor makes the homes of all the anchor's members under dir.
func (p *Plan) WriteAnchor(dir string) error {
	for i := range p.Anchors() {
		if err := p.WriteMember(dir, i); err != nil {
			return err
		}
	}
	return nil
}

// WriteMember makes the home of the anchor's member i under dir.
func (p *Plan) WriteMember(dir string, i int) error {
	config := home.DefaultAnchorConfig()
	config.Listen = p.Anchors()[i].Listen
	if len(p.MoreAnchors) > 0 {
		roster := group.Roster{Version: 1}
		for j, member := range p.Anchors() {
			roster.Seats = append(roster.Seats, group.Seat{Name: group.NameOf(j), URL: "http://" + member.Public, Votes: true})
		}
		config.Group = home.GroupOf(group.NameOf(i), roster)
	}
	return home.CreateAnchor(MemberHome(dir, i), p.AnchorKey, config, p.Genesis, p.Token)
}

// WriteNode makes node i's home under dir, with config but for its addresses.
func (p *Plan) WriteNode(dir string, i int, config home.Config) error {
	node := p.Nodes[i]
	config.Peers.Listen, config.Peers.Advertise = node.Peers.Listen, node.Peers.Public
	config.API.Listen, config.Anchor.URL = node.API.Listen, cmp.Or(node.AnchorURL, p.AnchorURL())
	if p.accountsShared {
		config.Storage.Accounts = p.accountsPath
	}
	if active := node.StandsByFor; active != nil {
		config.Signer = &home.SignerLink{Address: p.Nodes[*active].Signer, Key: p.Nodes[*active].Key.Public()}
	}
	if err := home.CreateNode(NodeHome(dir, i), node.Key, config, p.Genesis); err != nil {
		return err
	}
	if err := p.writeSigner(dir, i); err != nil {
		return err
	}
	if p.accountsShared {
		return nil
	}
	// A hard link takes no space, and still leaves the home whole when it is copied away.
	if err := os.Link(p.accountsPath, filepath.Join(NodeHome(dir, i), home.AccountsFile)); err != nil {
		return err
	}
	return wholefile.SyncFolder(NodeHome(dir, i))
}

func (p *Plan) writeSigner(dir string, i int) error {
	node := p.Nodes[i]
	if node.StandsByFor != nil {
		s, err := home.LoadSigner(SignerHome(NodeHome(dir, *node.StandsByFor)))
		if err != nil {
			return err
		}
		return s.Allow(node.Key.Public())
	}
	if node.Signer == "" {
		return nil
	}
	move := home.Move{Dir: SignerHome(NodeHome(dir, i)), Listen: node.Signer, Address: node.Signer}
	move.Standby = slices.ContainsFunc(p.Nodes, func(n Node) bool { return n.StandsByFor != nil && *n.StandsByFor == i })
	_, err := home.MoveKey(NodeHome(dir, i), move)
	return err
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
