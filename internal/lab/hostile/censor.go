package main

import (
	"context"
	"os"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/node"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica"
)

// A censor hosts an ordinary node that calls all of one key's signatures forged. So it neither takes nor votes for that key's payments.
type censor struct {
	chain.Verifier
	victim chain.Key
}

// runCensor takes the victim from the environment, since a cluster starts it as it would a node.
func runCensor(ctx context.Context, dir string) error {
	c := new(censor)
	if err := c.victim.UnmarshalText([]byte(os.Getenv("CENSORED_KEY"))); err != nil {
		return err
	}
	h, err := home.LoadNode(dir)
	if err != nil {
		return err
	}
	return node.RunIn(ctx, h, c)
}

func (c *censor) Wrap(cfg *replica.Config) { c.Verifier, cfg.Verifier = cfg.Verifier, c }

func (*censor) Heard(chain.Key, *wire.Message) {}

func (c *censor) Verify(claim chain.Claim) bool {
	return claim.Key != c.victim && c.Verifier.Verify(claim)
}

func (c *censor) Forged(claims []chain.Claim) []int {
	forged := c.Verifier.Forged(claims)
	for i := range claims {
		if claims[i].Key == c.victim {
			forged = append(forged, i)
		}
	}
	slices.Sort(forged)
	return slices.Compact(forged)
}
