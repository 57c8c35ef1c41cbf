package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

type rulesCommand struct {
	Show     rulesShow     `cmd:"" default:"withargs" help:"Show the rules in force, the changes to come, and any proposal."`
	Propose  rulesPropose  `cmd:"" help:"As the anchor's operator, propose a change."`
	Approve  rulesApprove  `cmd:"" help:"As a validator's operator, approve the proposal."`
	Withdraw rulesWithdraw `cmd:"" help:"As the anchor's operator, withdraw the proposal."`
}

type rulesShow struct {
	Anchor string `env:"KESTREL_ANCHOR" placeholder:"URL" help:"The anchor's HTTP API, or its members' with commas."`
	Home   string `type:"path" placeholder:"DIR" xor:"source" help:"A node's folder, to ask the anchor that it names."`
	Node   string `placeholder:"URL" xor:"source" help:"A node's HTTP API, to ask in place of the anchor."`
	JSON   bool   `help:"Print JSON."`
}

func (c *rulesShow) Run(ctx context.Context) error {
	rules, err := c.ask(ctx)
	if err != nil {
		return printable(err)
	}
	if c.JSON {
		return printJSON(rules)
	}
	return printRules(rules)
}

func (c *rulesShow) ask(ctx context.Context) (rules api.Rules, err error) {
	switch {
	case c.Node != "":
		asked, err := (&statusCommand{Node: []string{c.Node}}).node()
		if err == nil {
			err = asked.get(ctx, "/v1/rules", &rules)
		}
		return rules, err
	case c.Home != "" && home.IsSigner(c.Home):
		s, err := home.LoadSigner(c.Home)
		if err != nil {
			return rules, err
		}
		c.Anchor = s.Config.Anchor.URL
	case c.Home != "":
		h, err := home.LoadNode(c.Home)
		if err != nil {
			return rules, err
		}
		c.Anchor = h.Config.Anchor.URL
	case c.Anchor == "":
		return rules, errors.New("say whom to ask, with --anchor, --home or --node")
	}
	client := reachAnchor(ctx, c.Anchor)
	defer client.Close()
	return client.Rules(ctx)
}

type rulesPropose struct {
	Settings []string       `arg:"" name:"rule=value" help:"The new values, such as fee=2 block_interval=500ms. 'kestrel rules show' lists the rules."`
	Notice   *time.Duration `placeholder:"TIME" help:"The time from a quorum's approval until the change begins. The default, 1h10m, outlasts every payment signed before."`
	drasticFlag
	payeeFlags
	operatorAccess
}

func (c *rulesPropose) Run(ctx context.Context) error {
	set, err := chain.ParseSettings(c.Settings)
	if account, given := set["fee_account"]; given {
		err = c.checkFeeAccount(ctx, account)
	}
	if err != nil {
		return err
	}
	notice := chain.DefaultNotice
	if c.Notice != nil {
		notice = *c.Notice
	}
	client := reachAnchor(ctx, c.Anchor)
	defer client.Close()
	rules, err := client.Rules(ctx)
	if err == nil {
		err = c.checkMildThroughout(rules, set)
	}
	if err == nil {
		rules, err = client.ProposeRules(ctx, c.Token, set, notice)
	}
	if err != nil {
		return printable(err)
	}
	printProposal(rules.Proposal)
	return nil
}

func (c *rulesPropose) checkFeeAccount(ctx context.Context, text string) error {
	var account keys.Payee
	err := account.UnmarshalText([]byte(text))
	if err == nil {
		_, err = c.keyOf(ctx, account, c.Anchor)
	}
	if err != nil {
		return fmt.Errorf("fee_account: %w", err)
	}
	return nil
}

type rulesApprove struct {
	ID          chain.Hash `arg:"" help:"The proposal's ID, as the anchor's operator gave it to you."`
	Home        string     `required:"" type:"path" placeholder:"DIR" xor:"who" help:"The validator's folder, which is its signer's if it has one. Either may be running."`
	Devnet      string     `required:"" type:"path" placeholder:"DIR" xor:"who" help:"Or a devnet's folder, to approve for all its validators."`
	ShortNotice bool       `help:"Go on though a fee could change for payments that are already signed."`
	passphraseFlag
	drasticFlag
}

func (c *rulesApprove) Run(ctx context.Context) error {
	homes, err := c.homes()
	if err != nil {
		return err
	}
	client := reachAnchorOf(ctx, homes[0].Config.Anchor)
	defer client.Close()
	rules, err := client.Rules(ctx)
	if err == nil && rules.Enactment(c.ID) == nil {
		err = c.check(rules, homes[0].Genesis.ChainID())
	}
	if err != nil {
		return printable(err)
	}
	for _, h := range homes {
		after, err := client.ApproveRules(ctx, c.ID, h.Key)
		if refusal, refused := errors.AsType[*api.Error](err); refused && refusal.Code == api.CodeUnauthorized && c.Devnet != "" {
			continue // it stands by
		} else if err != nil {
			return printable(err)
		}
		rules = after
	}
	rules = awaitCopiedRules(ctx, client, rules)
	if enacted := rules.Enactment(c.ID); enacted != nil {
		printEnactment(enacted)
	} else if rules.Proposal != nil && rules.Proposal.ID == c.ID {
		printApprovals(rules.Proposal)
	} else {
		return errors.New("the proposal has been withdrawn or lost meanwhile")
	}
	return nil
}

func (c *rulesApprove) homes() (homes []*home.Node, err error) {
	dirs := []string{c.Home}
	if c.Devnet != "" {
		if dirs, _ = fs.Glob(os.DirFS(c.Devnet), "node*/"+home.ConfigFile); len(dirs) == 0 { // the pattern is well formed
			return nil, fmt.Errorf("%s holds no nodes' homes", c.Devnet)
		}
		for i, config := range dirs {
			dirs[i] = filepath.Join(c.Devnet, filepath.Dir(config))
			if signer := testnet.SignerHome(dirs[i]); home.IsSigner(signer) {
				dirs[i] = signer
			}
		}
	}
	for _, dir := range dirs {
		h, err := c.validator(dir)
		if err != nil {
			return nil, err
		}
		homes = append(homes, h)
	}
	return homes, nil
}

// check works the ID out itself, since the anchor's answer is not signed.
func (c *rulesApprove) check(rules api.Rules, chainID chain.Hash) error {
	p := rules.Proposal
	if p == nil || p.RuleChange.ID(chainID) != c.ID {
		return fmt.Errorf("%s is not the open proposal of this chain; see 'kestrel rules show'", c.ID)
	}
	for name := range p.Set {
		if !slices.Contains(chain.RuleNames(), name) {
			return fmt.Errorf("this release does not know the rule %.40q; upgrade the node before you approve it", name)
		}
	}
	if hurriesFees(p) && !c.ShortNotice {
		return fmt.Errorf("it changes a fee with a notice of %s, so payments that are already signed could pay the new fee; pass --short-notice to allow that", p.Notice())
	}
	if err := c.checkMildThroughout(rules, p.Set); err != nil {
		return err
	}
	fmt.Printf("Approving change %d: %s, with a notice of %s.\n", p.Number, describeSettings(p.Set), p.Notice())
	return nil
}

func hurriesFees(p *api.Proposal) bool {
	return p.Notice() < chain.DefaultNotice && (p.Set["fee"] != "" || p.Set["opening_fee"] != "")
}

type rulesWithdraw struct {
	ID chain.Hash `arg:"" help:"The proposal's ID."`
	operatorAccess
}

func (c *rulesWithdraw) Run(ctx context.Context) error {
	client := reachAnchor(ctx, c.Anchor)
	defer client.Close()
	rules, err := client.WithdrawRules(ctx, c.Token, c.ID)
	if err != nil {
		return printable(err)
	}
	printProposal(awaitCopiedRules(ctx, client, rules).Proposal)
	return nil
}

// awaitCopiedRules returns the rules once they would survive the loss of the anchor's disks, or else warns that they would not.
func awaitCopiedRules(ctx context.Context, client *remote.Client, rules api.Rules) api.Rules {
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	for pause := copyPoll; !rules.Copied && wait.For(ctx, pause) == nil; pause += copyPoll {
		if later, err := client.Rules(ctx); err == nil {
			rules = later
		}
	}
	if !rules.Copied {
		fmt.Println("WARNING: No quorum of validators has saved this step. If the anchor is restored, check it with 'kestrel rules show'.")
	}
	return rules
}
