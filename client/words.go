package client

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	numerals "harbor.example/kestrel/internal/base/sheet"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// Words says all that signing the proposal allows. They come from the bytes that are signed, so its sender can't choose them.
func (p *Proposal) Words() string {
	e, text := p.draft.Envelope(), new(strings.Builder)
	say := func(format string, args ...any) { fmt.Fprintf(text, format+"\n", args...) }
	say("The order %q of the account %s:", p.id, keys.FormatAddress(e.Payer.Account))
	for _, step := range p.steps {
		for _, t := range step.Transfers {
			if to := p.hints.WithdrawsTo; t.To == chain.ExitOf(to) {
				say("  Withdraw %s from the chain, for the anchor to pay out to %s.", amountText(t.Amount), keys.FormatAddress(to))
			} else {
				say("  Pay %s", transferWords(t))
			}
		}
		if step.Cancel && e.Space == tx.ControllersSpace {
			say("  Cancel the change of grants or of the controller that has this ID. THIS STOPS NO PAYMENT.")
		} else if step.Cancel {
			say("  Cancel this order, so that it never takes effect.")
		}
		if step.Grant != nil {
			say("  Make a grant: %s.", describeGrant(step.Grant))
		}
		for _, end := range step.Ends {
			say("  End the grant %s.", nameOfGrant(e.Payer.Account, end.Grant, p.hints.Grants))
		}
		if step.Control != nil {
			say("  HAND THE WHOLE ACCOUNT OVER to %s. Its grants stay, unless this ends them.", DescribeKeyholders(step.Control.Keyholders))
		}
		for _, old := range step.Imports {
			say("  Close the order %s, with the terms %x, as an earlier release's, so that it never pays.", GrantName(old.Key), old.Terms)
		}
		if m := step.Migrate; m != nil {
			say("  Migrate the account as of %s, after %d payments, which bars its plain payments.", secondText(m.Second), m.Count)
		}
	}
	if e.Total > 0 {
		say("It pays %s in all.", amountText(e.Total))
	}
	say("It is signed %s.", p.signerWords(&e.Payer))
	if e.Placed != 0 {
		say("It is a payroll of %s.", secondText(e.Placed))
	}
	if e.Cutover == tx.Never {
		say("It is for the account before its migration.")
	} else if e.Cutover != 0 {
		say("It is for the account since its migration at %s.", secondText(e.Cutover))
	}
	if !e.Lasting() {
		say("It is dated %s, and another date would be another order.", secondText(e.Date))
	}
	if e.Space != (chain.Key{}) && e.Space != tx.ControllersSpace {
		say("Its ID is one of the payee %s, and not the account's own.", keys.FormatAddress(e.Space))
	}
	feePayer, fee := "The account", "whatever the chain charges"
	if e.MaxFee != math.MaxUint64 {
		fee = "at most " + amountText(e.MaxFee)
	}
	if e.Steps > 1 {
		fee += fmt.Sprintf(" for each of %d steps", e.Steps)
	}
	if e.Sponsor != nil {
		feePayer = "The sponsor " + keys.FormatAddress(e.Sponsor.Account)
		say("Its sponsor signs %s.", p.signerWords(e.Sponsor))
	}
	say("%s pays the fee, which is %s.", feePayer, fee)
	say("It counts from %s until %s, on the chain %s.", secondText(e.Since), secondText(e.Expiry), e.Chain)
	return text.String()
}

func (p *Proposal) signerWords(a *tx.Authority) string {
	if a.HasGrant() {
		return fmt.Sprintf("under the grant %s, by %s", nameOfGrant(a.Account, a.Grant, p.hints.Grants), DescribeKeyholders(a.Keyholders))
	}
	return "by " + DescribeKeyholders(a.Keyholders)
}

func transferWords(t tx.Transfer) string {
	words := amountText(t.Amount) + " to " + keys.FormatAddress(t.To)
	if t.To.IsExit() {
		words += ", which is an exit from the chain to an address that is not shown"
	}
	if short, fits := t.Reference.Short(); fits && short != 0 {
		words += fmt.Sprint(", with the reference ", short)
	} else if text, isText := t.Reference.Text(); isText {
		words += fmt.Sprintf(", with the reference %q", text)
	} else if !fits {
		words += fmt.Sprint(", with the reference ", chain.Hash(t.Reference))
	}
	return words + "."
}

// DescribeKeyholders says who must sign.
func DescribeKeyholders(k tx.Keyholders) string {
	names := make([]string, len(k.Keys))
	for i, holder := range k.Keys {
		names[i] = FormatKeyholder(holder)
	}
	if len(names) == 1 {
		return names[0]
	}
	return fmt.Sprintf("any %d of %s", k.Need, strings.Join(names, ", "))
}

func describeGrant(g *tx.Grant) string {
	amount, payee, end := "a hold of "+amountText(g.Amount), "anyone", "until it is ended"
	if g.Period > 0 {
		amount = fmt.Sprintf("a limit of %s every %s", amountText(g.Amount), periodText(g.Period))
	}
	if g.Payee != (chain.Key{}) {
		payee = "only " + keys.FormatAddress(g.Payee)
	}
	if g.End != tx.Never {
		end = "until " + secondText(g.End)
	} else if g.Period == 0 {
		end = "FOR EVER, unless its keyholders release it"
	}
	return fmt.Sprintf("%s, %s, from which %s may pay %s", amount, end, DescribeKeyholders(g.Keyholders), payee)
}

// DescribeGranted says what a grant allows, and what is left of it in some second.
func DescribeGranted(g tx.Granted, second uint64) string {
	g = g.At(second)
	left := fmt.Sprintf("%s is left for payments and their fees", amountText(g.Left(second)))
	if second > g.End {
		left = "it is past its end"
	} else if g.Period > 0 {
		left += " before " + secondText((g.Latest+1)*g.Period)
	}
	return describeGrant(&g.Grant) + "; " + left
}

func periodText(seconds uint64) string {
	for _, unit := range []struct {
		seconds uint64
		name    string
	}{{24 * 60 * 60, "day"}, {60 * 60, "hour"}} {
		if seconds == unit.seconds {
			return unit.name
		} else if seconds%unit.seconds == 0 {
			return fmt.Sprintf("%d %ss", seconds/unit.seconds, unit.name)
		}
	}
	return (time.Duration(seconds) * time.Second).String()
}

// nameOfGrant takes a name only if that leads to the key.
func nameOfGrant(account chain.Key, key chain.OrderKey, names []string) string {
	for _, name := range names {
		if GrantKey(account, name) == key {
			return strconv.Quote(PlainID(name))
		}
	}
	return GrantName(key)
}

func amountText(n uint64) string { return numerals.Grouped(strconv.FormatUint(n, 10)) }

func secondText(second uint64) string { return dateText(chain.Time(1000 * second)) }
