package cli

import (
	"context"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/node/home"
)

// operatorFlags are those of the commands that the anchor's operator runs on a key.
type operatorFlags struct {
	Key chain.Key `arg:"" help:"The validator's public key, as init and status print it."`
	operatorAccess
}

type operatorAccess struct {
	Anchor string `required:"" env:"KESTREL_ANCHOR" placeholder:"URL" help:"The anchor's HTTP API, or its members' with commas."`
	Token  string `required:"" env:"KESTREL_TOKEN" placeholder:"T" help:"The operator's token, from the anchor's home."`
}

// reachAnchor returns a client that takes no answer from a member with a retired key.
func reachAnchor(ctx context.Context, urls string) *remote.Client {
	return reachAnchorOf(ctx, home.AnchorLink{URL: urls})
}

func reachAnchorOf(ctx context.Context, link home.AnchorLink) *remote.Client {
	client := remote.NewClient(link.URL, chain.Key{})
	client.Retired.Published = link.Key
	client.Survey(ctx)
	return client
}

type admitCommand struct {
	operatorFlags
	MaxStake chain.Stake `required:"" placeholder:"N" help:"The largest stake that the key may register."`
}

func (c *admitCommand) Run(ctx context.Context) error {
	client := reachAnchor(ctx, c.Anchor)
	defer client.Close()
	granted, err := client.Grant(ctx, c.Token, remote.Grant{Key: c.Key, MaxStake: c.MaxStake})
	if err != nil {
		return err
	}
	fmt.Println(granted.Token)
	if granted.Copied {
		return nil
	}
	return c.awaitCopies(ctx, client)
}

// awaitCopies only reads, since a repeat of the grant could undo a newer one.
func (c *admitCommand) awaitCopies(ctx context.Context, client *remote.Client) error {
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	for pause := copyPoll; wait.For(ctx, pause) == nil; pause += copyPoll {
		switch record, err := client.Key(ctx, c.Key); {
		case err != nil || record.Grant.MaxStake == 0: // a restore may have lost it
		case record.Grant.MaxStake != c.MaxStake:
			return fmt.Errorf("the anchor's log has an admission of %d in place of this one, after another admit or a restore", record.Grant.MaxStake)
		case record.Grant.Copied:
			return nil
		}
	}
	return fmt.Errorf("the token is made, but as for its admission, %w; run this command again until it succeeds", errNotCopied)
}

type removeCommand struct {
	operatorFlags
	Unstaked bool   `help:"Go on though the key has never had stake, to revoke its token."`
	Node     string `placeholder:"URL" help:"A validator's HTTP API, to check the quorum by whom it sees voting too."`
	Fragile  bool   `help:"Go on though those that vote would be no quorum afterwards."`
}

func (c *removeCommand) Run(ctx context.Context) error {
	client := reachAnchor(ctx, c.Anchor)
	defer client.Close()
	standing, err := client.Key(ctx, c.Key)
	if err != nil {
		return err
	}
	if standing.Removed {
		return c.confirmEarlier(ctx, client, standing)
	}
	// A key that has left is no typing error, and a hostile one must not escape by leaving.
	if !standing.Known && !c.Unstaked {
		return fmt.Errorf("key %s has never had stake, as far as the anchor's log shows; check it, or pass --unstaked to revoke its token", c.Key)
	}
	if !c.Fragile {
		if err := c.checkSetAfter(ctx, client); err != nil {
			return err
		}
	}
	posted, err := client.Remove(ctx, c.Token, c.Key)
	if err != nil {
		return err
	}
	fmt.Printf("Registration %d takes a stake of %d from %s, which can never register again.\n%s\nIf blocks have stopped, a reset then applies it.\n",
		posted.Seq, standing.Stake, c.Key, describeDeadline(posted))
	return confirmCopies(ctx, client, posted.Seq, chain.Registration{Key: c.Key, Nonce: standing.NextNonce})
}

func (c *removeCommand) confirmEarlier(ctx context.Context, client *remote.Client, standing remote.KeyRecord) error {
	fmt.Printf("The removal of %s was posted before.\n", c.Key)
	if standing.Pending == nil {
		return nil
	}
	earlier, err := client.Registration(ctx, *standing.Pending)
	if err != nil {
		return err
	}
	return confirmCopies(ctx, client, earlier.Seq, earlier.Registration)
}
