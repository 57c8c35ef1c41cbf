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

func isForward(p *chain.Payment) bool { return TermsOf(p) == Terms{p.From, 0, forwardReference} }
