package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/node/httpapi"
)

type statusCommand struct {
	Home   string   `type:"path" placeholder:"DIR" help:"A node's folder, whose config says where its API is."`
	Node   []string `env:"KESTREL_NODE" placeholder:"URL" help:"A node's HTTP API (default http://127.0.0.1:7101). Of several, the first."`
	Devnet string   `env:"KESTREL_DEVNET" placeholder:"DIR" help:"A devnet's or testnet's folder: ask its first node."`
	JSON   bool     `help:"Print JSON, with every reset and all the evidence."`
	Check  bool     `help:"Exit with status 1 if there is a warning."`
}

// A statusReport is all that a node tells its operator.
type statusReport struct {
	Overview httpapi.Overview     `json:"overview"`
	Resets   []api.PastReset      `json:"resets"`
	Evidence []chain.Equivocation `json:"evidence"`
}

func (c *statusCommand) Run(ctx context.Context) error {
	url, err := c.url()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var r statusReport
	// The answers about resets and evidence each have one field, named as in the report.
	for _, part := range []struct {
		path string
		into any
	}{{"/v1/overview", &r.Overview}, {"/v1/resets", &r}, {"/v1/evidence", &r}} {
		if err := getJSON(ctx, url+part.path, part.into); err != nil {
			return printable(fmt.Errorf("the node at %s: %w", url, err))
		}
	}
	if c.JSON {
		err = printJSON(r)
	} else {
		err = r.print()
	}
	if err == nil && c.Check && len(r.Overview.Warnings) > 0 {
		return errors.New("the node has warnings")
	}
	return err
}

func (c *statusCommand) url() (string, error) {
	switch nodes := words(c.Node); {
	case c.Home != "":
		h, err := home.LoadNode(c.Home)
		if err != nil {
			return "", err
		}
		if strings.HasPrefix(h.Config.API.Listen, ":") {
			return client.CleanURL("localhost" + h.Config.API.Listen)
		}
		return client.CleanURL(h.Config.API.Listen)
	case len(nodes) > 0:
		return client.CleanURL(nodes[0])
	case c.Devnet != "":
		manifest, err := readDevnet(c.Devnet)
		if err != nil {
			return "", err
		}
		return manifest.Nodes[0].API, nil
	}
	return client.CleanURL(home.DefaultConfig().API.Listen)
}

func getJSON(ctx context.Context, url string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return errors.Unwrap(err) // without the URL, which the caller adds
	}
	defer response.Body.Close()
	body := json.NewDecoder(io.LimitReader(response.Body, 8<<20))
	if response.StatusCode == http.StatusOK {
		return body.Decode(into)
	}
	var failure api.Failure
	if body.Decode(&failure) != nil || failure.Error == nil {
		return fmt.Errorf("it answered %s; is it a Kestrel node?", response.Status)
	}
	return failure.Error
}

// shownLast is how many resets, and pieces of evidence, the text lists.
const shownLast = 5

func (r *statusReport) print() error {
	o := &r.Overview
	for _, warning := range o.Warnings {
		fmt.Println("WARNING:", plainText(warning.Message))
	}
	if len(o.Warnings) == 0 {
		fmt.Println("All is well.")
	}
	fmt.Println()
	rows := newTable()
	rows.add("chain", fmt.Sprintf("%s (%.12s)", o.Name, o.ChainID))
	rows.add("node", role(o))
	rows.add("validators", fmt.Sprintf("%d, with stake %s; linked stake: %s", o.Validators, number(o.TotalStake), stakeByFork(o)))
	rows.add("blocks", fmt.Sprintf("fork %d; FINAL to %d; committed (reversible) to %d", o.Fork, o.FinalHeight, o.Height))
	if o.EpochEnds != 0 { // unknown until the node has read the anchor
		rows.add("epoch", fmt.Sprintf("%d, due to end %s", o.Epoch, relative(o.EpochEnds, o.Now)))
	}
	rows.add("registrations", fmt.Sprintf("%d posted, %d in blocks, %d anchored", o.Registrations, o.Included, o.Anchored))
	if o.Deadline == 0 {
		rows.add("nearest deadline", "none that can cause a reset")
	} else {
		rows.add("nearest deadline", fmt.Sprintf("%s; %s not anchored", relative(o.Deadline, o.Now), count(o.Registrations-o.Anchored, "registration")))
	}
	rows.add("a reset now", fmt.Sprintf("would roll back %s and %s", count(o.UnanchoredBlocks(), "block"), count(o.UnanchoredPayments, "payment")))
	if carry := o.Carry; carry != nil {
		rows.add("carry", fmt.Sprintf("%d of %d orphaned batches", max(carry.Tip, carry.From)-carry.From, max(carry.Target, carry.Tip, carry.From)-carry.From))
	}
	rows.add("resets", len(r.Resets))
	for _, reset := range r.Resets[max(0, len(r.Resets)-shownLast):] {
		rows.add("", fmt.Sprintf("%s: fork %d to %d at block %d, rolling back %s and %s", clockTime(reset.Time), reset.OldFork, reset.Fork,
			reset.FirstDiscarded, count(uint64(reset.LastDiscarded+1-reset.FirstDiscarded), "block"), count(reset.Payments, "payment")))
	}
	rows.add("double-signing", count(uint64(len(r.Evidence)), "case"))
	for _, e := range r.Evidence[max(0, len(r.Evidence)-shownLast):] {
		rows.add("", fmt.Sprintf("%s at %s", e.Validator, e.First.Position))
	}
	return rows.Flush()
}

func role(o *httpapi.Overview) string {
	role := "following, not in the set"
	if o.Voting {
		role = fmt.Sprintf("voting with stake %s", number(o.Stake))
	} else if o.Stake > 0 {
		role = fmt.Sprintf("in the set with stake %s, but not voting", number(o.Stake))
	}
	return fmt.Sprintf("%s; %s", role, count(uint64(o.Peers), "peer"))
}

func stakeByFork(o *httpapi.Overview) string {
	var parts []string
	for _, fork := range slices.Sorted(maps.Keys(o.StakeByFork)) {
		parts = append(parts, fmt.Sprintf("%s on fork %d", number(o.StakeByFork[fork]), fork))
	}
	if parts == nil {
		return "none"
	}
	return strings.Join(parts, ", ")
}

func count(n uint64, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return number(n).String() + " " + noun
}

func clockTime(t chain.Time) string { return time.UnixMilli(int64(t)).UTC().Format(time.RFC3339) }

func relative(t, now chain.Time) string {
	left := t.Sub(now).Round(100 * time.Millisecond)
	if left < 0 {
		return (-left).String() + " ago"
	}
	return "in " + left.String()
}
