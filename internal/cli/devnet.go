package cli

import (
	"context"
	"os"
	"time"

	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/keys"
)

type devnetCommand struct {
	Dir           string        `required:"" type:"path" placeholder:"DIR" help:"Where the homes and logs go. A devnet that is already there is resumed."`
	Validators    uint16        `default:"4" help:"Validators, with equal stakes."`
	Standby       uint16        `default:"1" help:"Nodes that follow and have no stake."`
	Anchors       uint8         `default:"1" help:"The anchor's members. A group of 3 outlives one of them, and one of 5 two."`
	Signers       bool          `help:"Keep each node's key in a signer of its own."`
	Wallets       int           `default:"1000" help:"Funded test wallets."`
	Epoch         time.Duration `default:"10s" help:"The anchor's epoch."`
	BlockInterval time.Duration `default:"${block_interval}" help:"The least time between fresh blocks."`
}

func (c *devnetCommand) Run(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	return devnet.Run(ctx, devnet.Config{
		Dir: c.Dir, Binary: binary, Standby: int(c.Standby), Anchors: int(c.Anchors), Signers: c.Signers, Out: os.Stdout,
		Rules: testnet.Rules{
			Wallets: c.Wallets, Family: keys.DevnetFamily, Epoch: c.Epoch, BlockInterval: c.BlockInterval,
			MaxBatch: testnet.DefaultMaxBatch, Stakes: testnet.Stakes(int(c.Validators), false),
		},
	})
}
