package cli

import (
	"context"
	"os/signal"
	"syscall"

	"harbor.example/kestrel/internal/node"
	"harbor.example/kestrel/internal/node/home"
)

type nodeCommand struct {
	Home string `required:"" type:"path" placeholder:"DIR" help:"The node's folder, made by init, testnet or devnet."`
}

func (c *nodeCommand) Run(ctx context.Context) error {
	outliveReaders()
	if err := home.ActAsOwner(c.Home); err != nil {
		return err
	}
	h, err := home.LoadNode(c.Home)
	if err != nil {
		return err
	}
	return stayIfTooOld(ctx, node.Run(ctx, h), h.Config.API.Listen, h.OpenDoor, h.Config.Log)
}

// outliveReaders keeps a server up when its terminal closes or whatever reads its log dies.
func outliveReaders() { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }
