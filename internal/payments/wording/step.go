// Package wording says what a transaction does. A proposal, a receipt and a node's page all take their words from here.
package wording

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/sheet"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// These begin a name from GrantName, and a passkey from Keyholder.
const (
	KeyPrefix     = "key:"
	PasskeyPrefix = "passkey:"
)

// Step has a sentence for each operation. The bytes have only hashes of a grant's name, and of where a withdrawal goes.
func Step(e *tx.Envelope, step *tx.Step, withdrawsTo chain.Key, nameOfGrant func(chain.OrderKey) string) (lines []string) {
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	for _, t := range step.Transfers {
		if t.To == chain.ExitOf(withdrawsTo) {
			say("Withdraw %s from the chain, for the anchor to pay out to %s.", Amount(t.Amount), keys.FormatAddress(withdrawsTo))
		} else {
			say("Pay %s", Transfer(t))
		}
	}
	if step.Cancel && e.Space == tx.ControllersSpace {
		say("Cancel the change of grants or of the controller that has this ID. THIS STOPS NO PAYMENT.")
	} else if step.Cancel {
		say("Cancel this order, so that it never takes effect.")
	}
	if step.Grant != nil {
		say("Make a grant: %s.", Grant(step.Grant))
	}
	for _, end := range step.Ends {
		say("End the grant %s.", nameOfGrant(end.Grant))
	}
	if step.Control != nil {
		say("HAND THE WHOLE ACCOUNT OVER to %s. Its grants stay, unless this ends them.", Keyholders(step.Control.Keyholders))
	}
	for _, old := range step.Imports {
		say("Close the order %s, with the terms %x, as an earlier release's, so that it never pays.", GrantName(old.Key), old.Terms)
	}
	if m := step.Migrate; m != nil {
		say("Migrate the account as of %s, after %d payments, which bars its plain payments.", Second(m.Second), m.Count)
	}
	return lines
}

// Transfer says how much goes to whom, with what reference.
func Transfer(t tx.Transfer) string {
	words := Amount(t.Amount) + " to " + keys.FormatAddress(t.To)
	if t.To.IsExit() {
		words += ", which is an exit from the chain to an address that is not shown"
	}
	if t.Reference != (tx.Reference{}) {
		words += ", with the reference " + Reference(t.Reference)
	}
	return words + "."
}

// Reference writes one as a number if it is short, and otherwise as its text or in hex.
func Reference(r tx.Reference) string {
	if short, fits := r.Short(); fits {
		return strconv.FormatUint(short, 10)
	} else if text, isText := r.Text(); isText {
		return strconv.Quote(text)
	}
	return chain.Hash(r).String()
}

// Keyholders says who must sign.
func Keyholders(k tx.Keyholders) string {
	names := make([]string, len(k.Keys))
	for i, holder := range k.Keys {
		names[i] = Keyholder(holder)
	}
	if len(names) == 1 {
		return names[0]
	}
	return fmt.Sprintf("any %d of %s", k.Need, strings.Join(names, ", "))
}

// Keyholder writes an Ed25519 key as its address, and a passkey as its compressed point.
func Keyholder(k tx.Keyholder) string {
	if k.Scheme == tx.Ed25519 {
		return keys.FormatAddress(k.Key)
	}
	return fmt.Sprintf("%s%02x%s", PasskeyPrefix, uint8(k.Scheme), k.Key)
}

// GrantName names a grant by its key.
func GrantName(key chain.OrderKey) string {
	return fmt.Sprintf(KeyPrefix+"%d-%d", key.Series, key.Number)
}

// Grant says what one allows.
func Grant(g *tx.Grant) string {
	amount, payee, end := "a hold of "+Amount(g.Amount), "anyone", "until it is ended"
	if g.Period > 0 {
		amount = fmt.Sprintf("a limit of %s every %s", Amount(g.Amount), periodText(g.Period))
	}
	if g.Payee != (chain.Key{}) {
		payee = "only " + keys.FormatAddress(g.Payee)
	}
	if g.End != tx.Never {
		end = "until " + Second(g.End)
	} else if g.Period == 0 {
		end = "FOR EVER, unless its keyholders release it"
	}
	return fmt.Sprintf("%s, %s, from which %s may pay %s", amount, end, Keyholders(g.Keyholders), payee)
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

// Amount groups the digits in threes.
func Amount(n uint64) string { return sheet.Grouped(strconv.FormatUint(n, 10)) }

// Second writes a Unix second.
func Second(second uint64) string { return time.Unix(int64(second), 0).UTC().Format(time.RFC3339) }
