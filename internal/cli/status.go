package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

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

	Acknowledge bool `help:"With --home: end the warning about the double signing seen so far. The evidence stays."`
}

// AfterApply lets --devnet win over a node that only the environment names.
func (c *statusCommand) AfterApply(parsed *kong.Context) error {
	if typed(parsed, "devnet") {
		untype(parsed, "node", &c.Node)
	}
	if c.Acknowledge && c.Home == "" {
		return errors.New("--acknowledge needs the node's --home")
	}
	return nil
}

// A statusReport is all that a node tells its operator.
type statusReport struct {
	Overview httpapi.Overview     `json:"overview"`
	Set      httpapi.Validators   `json:"validators"`
	Resets   []api.PastReset      `json:"resets"`
	Evidence []chain.Equivocation `json:"evidence"`
}

func (c *statusCommand) Run(ctx context.Context) error {
	asked, err := c.node()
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
	}{{"/v1/overview", &r.Overview}, {"/v1/validators", &r.Set}, {"/v1/resets", &r}, {"/v1/evidence", &r}} {
		if err := getJSON(ctx, asked.url+part.path, part.into); err != nil {
			return printable(fmt.Errorf("the node at %s: %w", api.Redact(asked.url), err))
		}
	}
	if err := asked.recognize(&r.Overview); err != nil {
		return err
	}
	if c.Acknowledge {
		return acknowledge(&r.Overview, filepath.Join(c.Home, home.DataDir))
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

func acknowledge(o *httpapi.Overview, dataDir string) error {
	if err := (httpapi.Acknowledgement{Cases: o.Evidence, Time: o.Now}).Write(dataDir); err != nil {
		return err
	}
	fmt.Printf("Acknowledged %s of double signing. A new one will warn again.\n", count(uint64(o.Evidence), "case"))
	return nil
}

// An askedNode is where to ask, and who should answer, if that is known.
type askedNode struct {
	url     string
	key     chain.Key
	chainID chain.Hash
}

// recognize refuses the answer of another node that has the port, since its health says nothing of this one's.
func (n askedNode) recognize(o *httpapi.Overview) error {
	if o.ChainID.IsZero() {
		return fmt.Errorf("the answer from %s names no chain; is it a Kestrel node?", api.Redact(n.url))
	}
	if (n.key != chain.Key{} && n.key != o.Node) || (!n.chainID.IsZero() && n.chainID != o.ChainID) {
		return fmt.Errorf("another node answers at %s: %.12s of the chain %.12s is not the one that you named; is yours down?",
			api.Redact(n.url), o.Node, o.ChainID)
	}
	return nil
}

func (c *statusCommand) node() (asked askedNode, err error) {
	address := home.DefaultConfig().API.Listen
	switch nodes := words(c.Node); {
	case c.Home != "":
		h, err := home.LoadNode(c.Home)
		if err != nil {
			return asked, err
		}
		asked.key, asked.chainID = h.Key.Public(), h.Genesis.ChainID()
		if address = h.Config.API.Listen; strings.HasPrefix(address, ":") {
			address = "localhost" + address
		}
	case len(nodes) > 0:
		address = nodes[0]
	case c.Devnet != "":
		manifest, err := readDevnet(c.Devnet)
		if err != nil {
			return asked, err
		}
		address, asked.key = manifest.Nodes[0].API, manifest.Nodes[0].Key
	}
	asked.url, err = client.CleanURL(address)
	return asked, err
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
	rows.add("node", fmt.Sprintf("%.12s, %s", o.Node, role(o)))
	rows.add("validators", fmt.Sprintf("%d, with stake %s; linked stake: %s", o.Validators, number(o.TotalStake), stakeByFork(o)))
	addVoting(rows, &r.Set)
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
		verb := "rolling back"
		if reset.Partial {
			verb += " at least"
		}
		rows.add("", fmt.Sprintf("%s: fork %d to %d at block %d, %s %s and %s", clockTime(reset.Time), reset.OldFork, reset.Fork,
			reset.FirstDiscarded, verb, count(uint64(reset.LastDiscarded+1-reset.FirstDiscarded), "block"), count(reset.Payments, "payment")))
	}
	rows.add("double-signing", count(uint64(len(r.Evidence)), "case"))
	for _, e := range r.Evidence[max(0, len(r.Evidence)-shownLast):] {
		rows.add("", fmt.Sprintf("%s at %s", e.Validator, e.First.Position))
	}
	return rows.Flush()
}

// namedMost is how many of the missing validators the text names, largest stake first.
const namedMost = 12

func addVoting(rows table, set *httpapi.Validators) {
	margin := fmt.Sprintf("a block needs %s more", number(set.Quorum-set.VotingStake))
	if set.VotingStake >= set.Quorum {
		margin = fmt.Sprintf("%s more can fail", number(set.VotingStake-set.Quorum))
	}
	rows.add("voting", fmt.Sprintf("stake %s of %s; %s", number(set.VotingStake), number(set.TotalStake), margin))
	var missing []httpapi.Validator
	var unseen chain.Stake
	for _, v := range set.Validators {
		if !v.Voting && v.OutOfSight {
			unseen += v.Stake
		} else if !v.Voting {
			missing = append(missing, v)
		}
	}
	if unseen > 0 {
		rows.add("hidden", fmt.Sprintf("stake %s; ask a validator whether it votes too, since a follower can't see that", number(unseen)))
	}
	label := "not voting"
	for _, v := range missing[:min(namedMost, len(missing))] {
		link, vote := "not linked", "no vote seen"
		if v.Linked {
			link = "linked"
		}
		if v.LastVote != 0 {
			vote = fmt.Sprintf("last voted at height %d", v.LastVote)
		}
		rows.add(label, fmt.Sprintf("%.12s, stake %s, %s, %s", v.Key, number(v.Stake), link, vote))
		label = ""
	}
	if len(missing) > namedMost {
		rows.add("", fmt.Sprintf("and %d more, which --json lists", len(missing)-namedMost))
	}
}

func role(o *httpapi.Overview) string {
	role := "following, not in the set"
	if o.OwnVotesSeen {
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
