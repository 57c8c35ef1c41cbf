// Package client is the library for wallets and exchanges. It pays each order
// once, signs and resends its transactions, fails over between nodes, and waits for outcomes.
//
// It trusts the genesis file and no single node. An outcome counts only with a
// proof: a quorum's certificate on the fork that the anchor requires now, or
// the anchor's own signature. A balance counts when two nodes that are up to date give the same one,
// or with a proof: see ProvenAccount.
package client

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client/internal/nodes"
	"harbor.example/kestrel/client/internal/trust"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/genesis"
)

// Config says which chain to believe and where to ask.
type Config struct {
	Genesis *chain.Genesis
	// Anchor is the URL of the anchor's HTTP API, or those of its members with commas.
	Anchor string
	// AnchorKey, if set, is a key that the anchor has had. The client then believes none from before it.
	AnchorKey chain.Key
	// Nodes are the URLs of nodes' HTTP APIs, which are tried in order. Any URL may hold an API key, as in https://NAME:KEY@HOST.
	Nodes []string
	// Witnesses is how many nodes must agree on what has no proof: a balance,
	// a nonce or a refusal. The default is 2, or 1 if there is only one node. A node under two URLs counts once.
	// Set to 1, it also lets pages and statements believe one node's list.
	Witnesses int
	// Patience is how long a node may be silent before the next is asked. One answer may take ten times that. The default is 3 s.
	Patience time.Duration
	// RootCAs are the authorities that may vouch for an https URL. The default is the system's.
	RootCAs *x509.CertPool
	// Log is warned while Subscribe gets no page. The default is slog's.
	Log *slog.Logger
}

// A Client is safe for concurrent use. Its calls retry until their context ends, so give each a deadline.
type Client struct {
	nodes  *nodes.Set
	trust  *trust.Checker
	escrow *remote.Client
	rows   *provedRows
	log    *slog.Logger
	// amended is the last proven book of rules.
	amended atomic.Pointer[provenRules]
	// trustsOne says that one witness was asked for, and is not just all that there is.
	trustsOne bool
}

// A Refusal is a node's error answer. Its Code is one of those in the API's reference.
type Refusal = api.Error

// New checks the config. It calls nobody yet.
func New(cfg Config) (*Client, error) {
	if cfg.Genesis == nil {
		return nil, errors.New("a client needs the chain's genesis")
	}
	anchorURLs, err := cleanURLs(cfg.Anchor)
	if err != nil {
		return nil, fmt.Errorf("the anchor: %w", err)
	}
	var urls []string
	for _, text := range cfg.Nodes {
		node, err := CleanURL(text)
		if err != nil {
			return nil, fmt.Errorf("a node: %w", err)
		}
		if !slices.Contains(urls, node) {
			urls = append(urls, node)
		}
	}
	witnesses := cmp.Or(cfg.Witnesses, min(2, len(urls)))
	if witnesses < 1 || witnesses > len(urls) {
		return nil, fmt.Errorf("%d witnesses among %d nodes; want at least 1, and no more than there are nodes", witnesses, len(urls))
	}
	web, members := dial.HTTP(), remote.NewClient(anchorURLs, chain.Key{})
	dial.Trust(web, cfg.RootCAs)
	members.Trust(cfg.RootCAs)
	set := nodes.New(cfg.Genesis, urls, witnesses, cmp.Or(cfg.Patience, 3*time.Second), web)
	set.Insists = cfg.Witnesses != 0
	checker := trust.New(set, members, cmp.Or(cfg.AnchorKey, cfg.Genesis.Anchor))
	return &Client{nodes: set, trust: checker, escrow: members, rows: &provedRows{most: rowsKept}, log: cfg.Log, trustsOne: cfg.Witnesses == 1}, nil
}

// Close drops the idle connections.
func (c *Client) Close() {
	c.nodes.HTTP.CloseIdleConnections()
	c.trust.Anchor.Close()
}

// ChainID returns what payments for this chain are signed with.
func (c *Client) ChainID() chain.Hash { return c.nodes.ChainID() }

// AnchorKey returns the newest key of the anchor that the client has followed. A program with no OpenWallet can
// remember a hand-over by saving it for Config.AnchorKey.
func (c *Client) AnchorKey() chain.Key { return c.trust.AnchorKey() }

// Each returns a client for every node alone, by its URL. Its pages are that node's word that no payment is missing.
func (c *Client) Each() map[string]*Client {
	each := map[string]*Client{}
	for _, node := range c.nodes.URLs {
		alone := c.nodes.Only(node)
		each[node] = &Client{nodes: alone, trust: c.trust.Through(alone), escrow: c.escrow, rows: c.rows, log: c.log, trustsOne: true}
	}
	return each
}

// NodeName tells apart the nodes behind the client's URLs, as of their last answers. One node under two URLs has one name.
func (c *Client) NodeName(url string) string { return c.nodes.NameOf(url) }

// CleanURL returns the URL of an API as it may have been typed: with spaces, a last slash, or no scheme.
func CleanURL(text string) (string, error) {
	clean := strings.TrimSpace(text)
	if !strings.Contains(clean, "://") {
		clean = "http://" + clean
	}
	u, err := url.Parse(strings.TrimRight(clean, "/"))
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Hostname() == "" || strings.Contains(u.Host, ",") || u.RawQuery != "" {
		return "", fmt.Errorf("%q is not a URL such as http://127.0.0.1:7101", api.Redact(text))
	}
	return u.String(), nil
}

func cleanURLs(list string) (_ string, err error) {
	urls := api.SplitURLs(list)
	for i := range urls {
		if urls[i], err = CleanURL(urls[i]); err != nil {
			return "", err
		}
	}
	return strings.Join(urls, ","), nil
}

// ReadGenesis loads a chain's genesis.toml.
func ReadGenesis(path string) (*chain.Genesis, error) { return genesis.Read(path) }
