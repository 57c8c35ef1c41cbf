package client

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/wording"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// Words says all that signing the proposal allows. They come from the bytes that are signed, so its sender can't choose them.
func (p *Proposal) Words() string {
	e, text := p.draft.Envelope(), new(strings.Builder)
	say := func(format string, args ...any) { fmt.Fprintf(text, format+"\n", args...) }
	say("The order %q of the account %s:", p.id, keys.FormatAddress(e.Payer.Account))
	for _, step := range p.steps {
		for _, line := range wording.Step(e, &step, p.hints.WithdrawsTo, p.grantNamer(e.Payer.Account)) {
			say("  %s", line)
		}
	}
	if e.Total > 0 {
		say("It pays %s in all.", wording.Amount(e.Total))
	}
	say("It is signed %s.", p.signerWords(&e.Payer))
	if e.Placed != 0 {
		say("It is a payroll of %s.", wording.Second(e.Placed))
	}
	if e.Cutover == tx.Never {
		say("It is for the account before its migration.")
	} else if e.Cutover != 0 {
		say("It is for the account since its migration at %s.", wording.Second(e.Cutover))
	}
	if !e.Lasting() {
		say("It is dated %s, and another date would be another order.", wording.Second(e.Date))
	}
	if e.Space != (chain.Key{}) && e.Space != tx.ControllersSpace {
		say("Its ID is one of the payee %s, and not the account's own.", keys.FormatAddress(e.Space))
	}
	feePayer, fee := "The account", "whatever the chain charges"
	if e.MaxFee != math.MaxUint64 {
		fee = "at most " + wording.Amount(e.MaxFee)
	}
	if e.Steps > 1 {
		fee += fmt.Sprintf(" for each of %d steps", e.Steps)
	}
	if e.Sponsor != nil {
		feePayer = "The sponsor " + keys.FormatAddress(e.Sponsor.Account)
		say("Its sponsor signs %s.", p.signerWords(e.Sponsor))
	}
	say("%s pays the fee, which is %s.", feePayer, fee)
	say("It counts from %s until %s, on the chain %s.", wording.Second(e.Since), wording.Second(e.Expiry), e.Chain)
	return text.String()
}

func (p *Proposal) signerWords(a *tx.Authority) string {
	if a.HasGrant() {
		return fmt.Sprintf("under the grant %s, by %s", nameOfGrant(a.Account, a.Grant, p.hints.Grants), DescribeKeyholders(a.Keyholders))
	}
	return "by " + DescribeKeyholders(a.Keyholders)
}

// DescribeKeyholders says who must sign.
func DescribeKeyholders(k tx.Keyholders) string { return wording.Keyholders(k) }

// DescribeGranted says what a grant allows, and what is left of it in some second.
func DescribeGranted(g tx.Granted, second uint64) string {
	g = g.At(second)
	left := fmt.Sprintf("%s is left for payments and their fees", wording.Amount(g.Left(second)))
	if second > g.End {
		left = "it is past its end"
	} else if g.Period > 0 {
		left += " before " + wording.Second((g.Latest+1)*g.Period)
	}
	return wording.Grant(&g.Grant) + "; " + left
}

func (p *Proposal) grantNamer(account chain.Key) func(chain.OrderKey) string {
	return func(key chain.OrderKey) string { return nameOfGrant(account, key, p.hints.Grants) }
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

func secondText(second uint64) string { return wording.Second(second) }
