// Command cometbench runs Kestrel's payments on CometBFT, behind as much of
// Kestrel's HTTP API as a load run needs, so that both can be measured alike.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"harbor.example/kestrel/internal/base/numberflag"
)

type commands struct {
	Testnet testnetCommand `cmd:"" help:"Write the homes of a cluster."`
	Node    nodeCommand    `cmd:"" help:"Run one validator."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed := kong.Parse(&commands{}, append(numberflag.KongOptions(), kong.Name("cometbench"),
		kong.Description("Kestrel's payments on CometBFT, for comparison."), kong.BindTo(ctx, (*context.Context)(nil)))...)
	parsed.FatalIfErrorf(parsed.Run())
}
