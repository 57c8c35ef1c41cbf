package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

type walletBalanceCommand struct {
	Address *keys.Address `arg:"" optional:"" help:"The account, if not the wallet's own."`
	walletFlags
	chainFlags
}

func (c *walletBalanceCommand) Run(ctx context.Context) error {
	address, err := c.address(c.Address)
	if err != nil {
		return err
	}
	return c.use(ctx, false, func(ctx context.Context, nodes *client.Client) error {
		account, err := nodes.Account(ctx, address)
		if err != nil {
			return err
		}
		reserved, err := proveFinal(ctx, nodes, address, &account.Final)
		if err != nil {
			return err
		}
		if c.JSON {
			return printJSON(struct {
				client.Account
				Reserved uint64 `json:"reserved,string,omitempty"`
			}{account, reserved})
		}
		rows := newTable()
		rows.add("account", address)
		rows.add(statusWords[chain.StatusFinal].label, number(account.Final.Balance))
		rows.add(statusWords[chain.StatusCommitted].label, number(account.Committed.Balance))
		if reserved > 0 {
			rows.add("reserved", number(reserved))
		}
		if !account.Committed.Converted() {
			rows.add("next nonce", account.Committed.Nonce)
		}
		return rows.Flush()
	})
}

// proveFinal replaces the witnesses' final figures with proven ones, and returns what the account's payrolls and grants hold besides.
// No proof can show that an account does not exist.
func proveFinal(ctx context.Context, nodes *client.Client, address chain.Key, final *chain.Account) (uint64, error) {
	if *final == (chain.Account{}) {
		return 0, nil
	}
	view, err := nodes.Records(ctx, address)
	if errors.Is(err, client.ErrNotSwitchedOn) { // the nodes are from before lasting records
		proven, err := nodes.ProvenAccount(ctx, address)
		*final = proven.Account
		return 0, err
	} else if err != nil {
		return 0, err
	}
	*final = view.Account
	return view.Reserved()
}

type walletHistoryCommand struct {
	Address   *keys.Address `arg:"" optional:"" help:"The account, if not the wallet's own."`
	Final     bool          `help:"Leave out what is not anchored."`
	Oldest    bool          `help:"List the oldest first."`
	Limit     uint16        `default:"20" help:"Payments on a page, at most 1000."`
	Cursor    string        `help:"Go on from an earlier page."`
	Reference *reference    `help:"List only payments with this reference: a number, or 32 bytes in hex."`
	statementFlags
	walletFlags
	chainFlags
}

func (c *walletHistoryCommand) Run(ctx context.Context) error {
	address, err := c.address(c.Address)
	if err != nil {
		return err
	}
	if c.CSV && c.Reference != nil {
		return errors.New("a statement has every payment, so --csv takes no --reference")
	}
	return c.use(ctx, c.CSV, func(ctx context.Context, nodes *client.Client) error {
		if c.CSV {
			return c.export(ctx, nodes, address)
		}
		page, err := firstMatches(ctx, nodes, client.Query{
			Account: address, WholeReference: (*tx.Reference)(c.Reference), Cursor: strings.TrimSpace(c.Cursor), FinalOnly: c.Final, NewestFirst: !c.Oldest, Limit: int(c.Limit),
			Since: cmp.Or(c.From, &span{}).start, Until: cmp.Or(c.To, &span{}).end,
		})
		if err != nil {
			return err
		}
		whole := nodes.ReachesBack(ctx, page, cmp.Or(c.From, &span{}).start)
		if c.Cursor == "" && len(page.Outcomes)+len(page.Reverted) == 0 && !page.More && !whole {
			return fmt.Errorf("can't tell: the account has no payments%s from block %d on, and the nodes that answered keep none from before that; name an archive with --node",
				c.filters(), page.FromHeight)
		}
		if now, ever, err := nodes.CollectsFees(ctx, address); err != nil {
			return err
		} else if now {
			fmt.Fprintln(os.Stderr, "This account is paid the chain's fees, which are in its balance and in no list.")
		} else if ever {
			fmt.Fprintln(os.Stderr, "This account was once paid the chain's fees, which are in no list.")
		}
		if !c.JSON {
			return printHistory(address, page, whole)
		}
		return printJSON(map[string]any{
			"payments": showAll(page.Outcomes), "reverted": showAll(page.Reverted), "reverted_more": page.RevertedMore,
			"next": page.Next, "more": page.More, "from_height": page.FromHeight,
		})
	})
}

func (c *walletHistoryCommand) filters() (words string) {
	if c.Reference != nil {
		words = fmt.Sprint(" with the reference ", c.Reference.inWords())
	}
	if c.From != nil || c.To != nil {
		words += " in that period"
	}
	return words
}

// firstMatches passes over the empty pages of a search by reference.
func firstMatches(ctx context.Context, nodes *client.Client, q client.Query) (client.Page, error) {
	for {
		page, err := nodes.History(ctx, q)
		if err != nil || q.WholeReference == nil || !page.More || len(page.Outcomes)+len(page.Reverted) > 0 {
			return page, err
		}
		q.Cursor = page.Next
	}
}

func showAll(outcomes []client.Outcome) []shownOutcome {
	shown := make([]shownOutcome, len(outcomes))
	for i, outcome := range outcomes {
		shown[i] = show(outcome)
	}
	return shown
}

func printHistory(address chain.Key, page client.Page, whole bool) error {
	rows := newTable()
	rows.add("status", "amount", "with", "reference", "time", "id")
	outcomes := slices.Concat(page.Reverted, page.Outcomes)
	for _, outcome := range outcomes {
		p := outcome.Payment
		amount, other := historyCells(address, outcome)
		rows.add(statusWords[outcome.Receipt.Status].label, amount, other, reference(transferOf(p).Reference).inWords(), clockTime(outcome.Receipt.Time), outcome.Receipt.ID)
	}
	if len(outcomes) == 0 && page.More {
		fmt.Println("This page has only payments to the account that never paid, which are left out.")
	} else if len(outcomes) == 0 {
		fmt.Println("No payments.")
	} else if err := rows.Flush(); err != nil {
		return err
	}
	if page.RevertedMore {
		fmt.Println("More payments are reverted than are shown.")
	}
	if page.More {
		fmt.Printf("There are more: add --cursor %q\n", page.Next)
	}
	if !whole {
		fmt.Printf("The list may be incomplete: the node keeps no payments from before block %d.\n", page.FromHeight)
	}
	return nil
}

// historyCells says what a payment has done to an account, and with whom.
func historyCells(address chain.Key, outcome client.Outcome) (amount, other string) {
	p := outcome.Payment
	sign, other := "-", fmt.Sprintf("to %.12s", p.To)
	switch _, converts := p.Converts(); {
	case p.IsMemo():
		return "0", "itself: a payroll's memo"
	case converts:
		sign, other = "", "itself: converts the key to orders"
	case p.Kind() == chain.KindStop:
		sign, other = "", "itself: stops a payroll"
	case p.Kind() == chain.KindVoid:
		sign, other = "", "itself: cancels an order"
	case p.Kind() == chain.KindDeposit && !p.IsTransfer() && p.To == address:
		sign, other = "+", "the anchor: a deposit"
	case p.Kind() == chain.KindClaim && p.From == address:
		other = "the anchor: a claim"
	case p.Kind() == chain.KindForced && p.From == address:
		other = "the anchor: a forced withdrawal"
	case p.To.IsExit() && p.From == address:
		other = "the anchor: a withdrawal"
	case p.From == p.To:
		sign, other = "", "itself"
	case p.To == address:
		sign, other = "+", fmt.Sprintf("from %.12s", p.From)
	}
	switch amount, status := number(p.Amount).String(), outcome.Receipt.Status; {
	case status.Paid():
		return sign + amount, other
	case status.Decided():
		return amount + " unpaid", other
	default: // whoever reads "unpaid" pays again
		return amount + " may still pay", other
	}
}
