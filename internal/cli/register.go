package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
)

type registerCommand struct {
	Home    string      `required:"" type:"path" placeholder:"DIR" help:"The node's folder, or its signer's if it has one. Either may be running."`
	Stake   chain.Stake `required:"" placeholder:"N" help:"The key's whole stake from now on. 0 leaves the set."`
	Token   string      `env:"KESTREL_TOKEN" placeholder:"T" help:"This key's token from the anchor's operator, which stands in for the money behind the stake. Leaving needs none."`
	Unready bool        `help:"Add stake though the node is not ready. Until it votes, that stake counts against the quorum."`
	Fragile bool        `help:"Go on though one validator could then stop the chain, or those that vote would be no quorum."`
	passphraseFlag
}

func (c *registerCommand) Run(ctx context.Context) error {
	if c.Stake > 0 && c.Token == "" {
		return errors.New("a stake needs --token, which the anchor's operator makes with 'kestrel admit'")
	}
	h, err := c.validator(c.Home)
	if err != nil {
		return err
	}
	// A member that answers only its probes uses up a whole timeout before the next is asked.
	ctx, cancel := context.WithTimeout(ctx, time.Duration(len(api.SplitURLs(h.Config.Anchor.URL)))*remote.TransferTimeout)
	defer cancel()
	client := reachAnchorOf(ctx, h.Config.Anchor)
	defer client.Close()
	registration := chain.Registration{Stake: c.Stake, Address: h.Config.Peers.Address()}
	standing, err := client.Key(ctx, h.Key.Public())
	if err != nil {
		return err
	}
	if c.Stake == 0 && standing.Stake == 0 && standing.Known && standing.Pending == nil {
		fmt.Printf("%s has left already, and that is final.\n", h.Key.Public())
		return nil
	}
	if standing.Pending == nil && standing.NextNonce > 0 && standing.Stake == c.Stake && standing.Address != nil && *standing.Address == registration.Address {
		fmt.Printf("%s has registered that stake and address already, and that is final.\n", h.Key.Public())
		return nil
	}
	if standing.Pending != nil && !standing.Removed && standing.Stake == c.Stake {
		earlier, err := client.Registration(ctx, *standing.Pending)
		if err != nil {
			return err
		}
		if was := earlier.Registration; was.Address == registration.Address {
			fmt.Printf("Registration %d gives %s that stake already.\n%s\n", earlier.Seq, was.Key, describeDeadline(earlier.Posted))
			return confirmCopies(ctx, client, earlier.Seq, was)
		}
	}
	registration.Nonce = standing.NextNonce
	if registration.Stake > 0 && !h.Config.Peers.Hidden {
		if err := checkAdvertised(h); err != nil {
			return err
		}
	}
	if registration.Stake > standing.Stake && !c.Unready {
		if err := checkReady(ctx, h); err != nil {
			return fmt.Errorf("%w; stake that does not vote can stop the chain, so start the node and wait until 'kestrel status --home %s' says that it is well, or pass --unready", err, c.Home)
		}
	}
	if !c.Fragile {
		if err := checkSetAfter(ctx, h, client, registration.Stake, c.Token); err != nil {
			return err
		}
	}
	unseats := seatNotice(ctx, h, client, c.Stake)
	registration.Sign(h.Genesis.ChainID(), h.Key)
	posted, err := client.Register(ctx, registration, strings.TrimSpace(c.Token))
	if err != nil {
		return err
	}
	fmt.Printf("Registration %d gives %s a stake of %d at %s.\n%s\n",
		posted.Seq, registration.Key, c.Stake, cmp.Or(registration.Address, "no address"), describeDeadline(posted))
	fmt.Print(unseats, stallNotice(ctx, h))
	return confirmCopies(ctx, client, posted.Seq, registration)
}

func describeDeadline(posted remote.Posted) string {
	return fmt.Sprintf("It takes effect once a block includes it, and must be anchored by the end of epoch %d (%s at the earliest).",
		posted.DueEpoch, time.UnixMilli(int64(posted.Deadline)).Format(time.RFC3339))
}

// stallNotice refuses nothing, since a reset is how a chain that has stopped is started again.
func stallNotice(ctx context.Context, h *home.Node) string {
	var overview httpapi.Overview
	asked, err := (&statusCommand{Home: h.Dir}).node()
	if err != nil || asked.get(ctx, "/v1/overview", &overview) != nil {
		return ""
	}
	for _, warning := range overview.Warnings {
		if warning.Code == "not_anchoring" {
			return "WARNING: " + plainText(warning.Message) + " Unless proofs land again by that deadline, this registration brings a reset.\n"
		}
	}
	return ""
}

// checkAdvertised refuses an address that the other validators could not dial.
func checkAdvertised(h *home.Node) error {
	local := func(address string) bool {
		host, _, _ := net.SplitHostPort(address) // the files' checks have parsed it
		return host == "localhost" || net.ParseIP(host).IsLoopback()
	}
	address := h.Config.Peers.Address()
	host, port, _ := net.SplitHostPort(address)
	elsewhere := !slices.ContainsFunc(h.Genesis.Validators, func(v chain.Validator) bool { return local(v.Address) })
	if host == "" || port == "0" || net.ParseIP(host).IsUnspecified() || (elsewhere && local(address)) {
		setting, file := "peers.advertise", home.ConfigFile
		if home.IsSigner(h.Dir) {
			setting, file = "node.address", home.SignerConfigFile
		}
		return fmt.Errorf("the other validators can't dial %s; set %s in %s to this node's HOST:PORT", address, setting, h.Path(file))
	}
	return nil
}

// checkReady asks the home's own node.
func checkReady(ctx context.Context, h *home.Node) error {
	asked, err := (&statusCommand{Home: h.Dir}).node()
	if err != nil {
		return err
	}
	var overview httpapi.Overview
	if err := asked.get(ctx, "/v1/overview", &overview); err != nil {
		return fmt.Errorf("the node at %s is not ready: %w", api.Redact(asked.url), err)
	}
	if overview.Node != h.Key.Public() {
		return fmt.Errorf("another node answers at %s", api.Redact(asked.url))
	}
	if !overview.Ready {
		return errors.New("the node is not ready")
	}
	for _, warning := range overview.Warnings {
		if warning.Unfit || warning.Code == "signer_fault" || warning.Code == "signer_down" {
			return fmt.Errorf("the node warns %q", warning.Message)
		}
	}
	return nil
}
