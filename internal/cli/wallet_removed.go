package cli

import (
	"slices"
	"strings"
)

const seeMigrate = "run 'kestrel wallet migrate' once, after which no payment is held"

// removedFromWallet has the step to take for each word that the wallet commands of 3a79a525 took.
var removedFromWallet = map[string]string{
	"waive":        "see --trust-book in 'kestrel wallet migrate --help'",
	"--corrected":  "correct a payroll with 'kestrel wallet rest'",
	"--cancelled":  "a cancel is for good; pay a cancelled payroll's other rows with 'kestrel wallet rest'",
	"--held":       seeMigrate,
	"--held-since": seeMigrate,
	"--held-until": seeMigrate,
	"--accept":     seeMigrate,
	"--elsewhere":  "give --no-record in its place",
	"--expiry":     "leave it out, and cancel an order to end it",
}

// adviseOnRemoved returns a line for a command that can't be parsed, if it is a wallet's with such a word.
func adviseOnRemoved(args []string) string {
	for _, arg := range args {
		word, _, _ := strings.Cut(arg, "=")
		step := removedFromWallet[word]
		if word == "--wait" && slices.Contains(args, "pending") {
			step = "repeat each order's own command, or cancel it"
		}
		if step != "" && args[0] == "wallet" {
			return word + " is gone: " + step + "\n"
		}
	}
	return ""
}
