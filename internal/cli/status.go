package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/alecthomas/kong"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
)

type statusCommand struct {
	Home   string   `type:"path" placeholder:"DIR" help:"A node's or its signer's folder, whose config says where the node's API is."`
	Node   []string `env:"KESTREL_NODE" placeholder:"URL" help:"A node's HTTP API (default http://127.0.0.1:7101). Of several, the first."`
	Devnet string   `env:"KESTREL_DEVNET" placeholder:"DIR" help:"A devnet's or testnet's folder: ask its first node."`
	JSON   bool     `help:"Print JSON, with every reset and all the evidence."`
	Check  bool     `help:"Exit with status 1 if there is a warning."`

	CheckAll    bool `help:"Exit with status 1 unless all is well: also if another validator or a member of the anchor is in trouble."`
	Acknowledge bool `help:"With --home: end the warning about a lost seat, and about the double signing seen so far. The evidence stays."`
}

// AfterApply lets --devnet win over a node that only the environment names.
func (c *statusCommand) AfterApply(parsed *kong.Context) error {
	if typed(parsed, "devnet") {
		untype(parsed, "node", &c.Node)
	}
	if c.Acknowledge && (c.Home == "" || home.IsSigner(c.Home)) {
		return errors.New("--acknowledge needs the node's --home")
	}
	return nil
}

// A statusReport is all that a node tells its operator.
type statusReport struct {
	Overview httpapi.Overview     `json:"overview"`
	Set      httpapi.Validators   `json:"validators"`
	Resets   []api.PastReset      `json:"resets"`
	Evidence []chain.Equivocation `json:"evidence"`
	// Anchor is nil if the anchor did not answer the node, or either is of a release with no members.
	Anchor   *api.AnchorGroup  `json:"anchor,omitempty"`
	Concerns []httpapi.Concern `json:"concerns"`
	// Rules are nil while the node is not ready.
	Rules *api.Rules `json:"rules,omitempty"`
}

func (c *statusCommand) Run(ctx context.Context) error {
	asked, err := c.node()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var r statusReport
	var resets api.Resets
	var evidence api.Evidence
	for _, part := range []struct {
		path string
		into any
	}{{"/v1/overview", &r.Overview}, {"/v1/validators", &r.Set}, {"/v1/resets", &resets}, {"/v1/evidence", &evidence}} {
		if err := asked.get(ctx, part.path, part.into); err != nil {
			return printable(fmt.Errorf("the node at %s: %w", api.Redact(asked.url), err))
		}
	}
	r.Resets, r.Evidence = resets.Resets, evidence.Evidence
	if err := asked.recognize(&r.Overview); err != nil {
		return err
	}
	if c.Acknowledge {
		return acknowledge(&r.Overview, filepath.Join(c.Home, home.DataDir))
	}
	if group := new(api.AnchorGroup); asked.get(ctx, "/v1/anchor", group) == nil {
		r.Anchor = group
	}
	if rules := new(api.Rules); asked.get(ctx, "/v1/rules", rules) == nil {
		r.Rules = rules
	}
	r.Concerns = append([]httpapi.Concern{}, httpapi.ConcernsOf(&r.Overview, &r.Set, r.Anchor)...)
	if c.JSON {
		err = printJSON(r)
	} else {
		err = r.print()
	}
	switch {
	case err != nil:
		return err
	case (c.Check || c.CheckAll) && len(r.Overview.Warnings) > 0:
		return errors.New("the node has warnings")
	case c.CheckAll && len(r.Concerns) > 0:
		return errors.New("there is trouble elsewhere")
	}
	return nil
}

func acknowledge(o *httpapi.Overview, dataDir string) error {
	if err := (httpapi.Acknowledgement{Cases: o.Evidence, LostSeat: o.LostSeat}).Write(dataDir); err != nil {
		return err
	}
	if o.LostSeat != "" {
		fmt.Printf("Acknowledged that the key is %s, and has no seat.\n", plainText(string(o.LostSeat)))
	}
	fmt.Printf("Acknowledged %s of double signing. A new one will warn again.\n", count(uint64(o.Evidence), "case"))
	return nil
}
