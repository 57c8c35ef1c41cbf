package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/node/home"
)

type registerCommand struct {
	Home  string `required:"" type:"path" placeholder:"DIR" help:"The node's folder. The node may be running."`
	Stake number `required:"" placeholder:"N" help:"The key's whole stake from now on. 0 leaves the set."`
	Token string `required:"" env:"KESTREL_TOKEN" placeholder:"T" help:"The anchor operator's token, which stands in for the deposit."`
}

func (c *registerCommand) Run(ctx context.Context) error {
	h, err := home.LoadNode(c.Home)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	client := remote.NewClient(h.Config.Anchor.URL, chain.Key{})
	defer client.Close()
	registration := chain.Registration{Stake: chain.Stake(c.Stake), Address: h.PeerAddress()}
	if registration.Nonce, err = client.NextNonce(ctx, h.Key.Public()); err != nil {
		return err
	}
	registration.Sign(h.Genesis.ChainID(), h.Key)
	posted, err := client.Register(ctx, registration, strings.TrimSpace(c.Token))
	if err != nil {
		return err
	}
	fmt.Printf("Registration %d gives %s a stake of %d at %s.\nIt takes effect once a block includes it, and must be anchored by the end of epoch %d (%s at the earliest).\n",
		posted.Seq, registration.Key, c.Stake, registration.Address, posted.DueEpoch, time.UnixMilli(int64(posted.Deadline)).Format(time.RFC3339))
	return nil
}
