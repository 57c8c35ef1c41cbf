package cli

import (
	"context"

	"harbor.example/kestrel/internal/node"
	"harbor.example/kestrel/internal/node/home"
)

type nodeCommand struct {
	Home string `required:"" type:"path" placeholder:"DIR" help:"The node's folder, made by init, testnet or devnet."`
}

func (c *nodeCommand) Run(ctx context.Context) error {
	h, err := home.LoadNode(c.Home)
	if err != nil {
		return err
	}
	return node.Run(ctx, h)
}
