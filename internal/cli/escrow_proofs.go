package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/node"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

type escrowCommands struct {
	Show   escrowCommand       `cmd:"" default:"withargs" help:"Show the escrow's books, and check the ledger's supply against them. This is the default."`
	Proofs escrowProofsCommand `cmd:"" help:"Print the proofs for a closed chain's claims, one a line, from the disk of a node that is not running."`
}

type escrowProofsCommand struct {
	Addresses []keys.Address `arg:"" optional:"" help:"The accounts to prove, if not all that have money."`
	Home      string         `required:"" type:"existingdir" placeholder:"DIR" help:"The node's home, or a copy of it. It needs no key."`
	Anchor    string         `required:"" env:"KESTREL_ANCHOR" placeholder:"URL" help:"The anchor's HTTP API, or its members' with commas."`
}

func (c *escrowProofsCommand) Run(ctx context.Context) error {
	h, err := home.LoadKeyless(c.Home)
	if err != nil {
		return err
	}
	anchor := reachAnchor(ctx, c.Anchor)
	defer anchor.Close()
	status, err := anchor.Status(ctx)
	switch {
	case err != nil:
		return printable(err)
	case status.ChainID != h.Genesis.ChainID():
		return fmt.Errorf("the anchor is of the chain %.12s, and the home of %.12s", status.ChainID, h.Genesis.ChainID())
	case status.Closed == nil && status.Waiting != "":
		return fmt.Errorf("the anchor can't yet say whether the chain has closed, since it is waiting for %s", status.Waiting)
	case status.Closed == nil:
		return errors.New("the chain has not closed, so no proof from a disk is of use yet")
	}
	var accounts []chain.Key
	for _, address := range c.Addresses {
		accounts = append(accounts, chain.Key(address))
	}
	out := bufio.NewWriter(os.Stdout)
	lines := json.NewEncoder(out)
	err = node.ProveWorths(h, status.Closed.Block, accounts, func(worth *tx.Worth) error {
		for _, page := range append([]*tx.Worth{worth}, worth.Pages...) {
			if err := errors.Join(context.Cause(ctx), lines.Encode(page)); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(err, out.Flush())
}
