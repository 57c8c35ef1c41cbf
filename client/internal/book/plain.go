package book

import (
	"strings"

	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/chain"
)

// Plain returns the spelling of an ID or a name by which wallets know it.
func Plain(name string) string { return norm.NFC.String(strings.TrimSpace(name)) }

// forwardReference is "forward" in ASCII.
const forwardReference = 0x666f7277617264

// IsForward reports whether a payment only ends a former spelling.
func IsForward(p *chain.Payment) bool { return TermsOf(p) == Terms{p.From, 0, forwardReference} }
