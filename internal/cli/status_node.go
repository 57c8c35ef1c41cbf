package cli

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/ask"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
)

const nodePatience = 10 * time.Second

var nodeClient = dial.HTTP()

// An askedNode is where to ask, and who should answer, if that is known.
type askedNode struct {
	url     string
	key     chain.Key
	chainID chain.Hash
	// isHome says that the URL is where a home listens.
	isHome bool
}

// recognize refuses the answer of another node that has the port, since its health says nothing of this one's.
func (n askedNode) recognize(o *httpapi.Overview) error {
	if o.ChainID.IsZero() {
		return fmt.Errorf("the answer from %s names no chain; is it a Kestrel node?", api.Redact(n.url))
	}
	if (n.key != chain.Key{} && n.key != o.Node) || (!n.chainID.IsZero() && n.chainID != o.ChainID) {
		return fmt.Errorf("another node answers at %s: %.12s of the chain %.12s is not the one that you named; is yours down?",
			api.Redact(n.url), o.Node, o.ChainID)
	}
	return nil
}

func (c *statusCommand) node() (asked askedNode, err error) {
	address := home.DefaultConfig().API.Listen
	switch nodes := words(c.Node); {
	case c.Home != "" && home.IsSigner(c.Home):
		s, err := home.LoadSigner(c.Home)
		if err != nil {
			return asked, err
		}
		address, asked.key, asked.chainID = s.Config.Node.API, s.Public, s.Genesis.ChainID()
	case c.Home != "":
		h, err := home.LoadNode(c.Home)
		if err != nil {
			return asked, err
		}
		asked.key, asked.chainID, asked.isHome = h.Identity(), h.Genesis.ChainID(), true
		if address = h.Config.API.Listen; strings.HasPrefix(address, ":") {
			address = "localhost" + address
		}
		at, err := netip.ParseAddrPort(address)
		if h.Config.API.NeedsKey != "" || (err == nil && !at.Addr().IsUnspecified() && !dial.IsPrivate(at.Addr())) {
			address = "home:" + h.OwnAPIKey() + "@" + address
		}
	case len(nodes) > 0:
		address = nodes[0]
	case c.Devnet != "":
		manifest, err := readDevnet(c.Devnet)
		if err != nil {
			return asked, err
		}
		address, asked.key = manifest.Nodes[0].API, manifest.Nodes[0].Key
	}
	asked.url, err = client.CleanURL(address)
	return asked, err
}

func (n askedNode) get(ctx context.Context, path string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	if n.isHome {
		ctx = dial.ToOwnMachine(ctx)
	}
	return ask.GetUnaltered(ctx, nodeClient, n.url+path, into, 8<<20)
}
