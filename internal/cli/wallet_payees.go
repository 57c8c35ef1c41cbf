package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/sheet"
	"harbor.example/kestrel/keys"
)

const uncheckable = "the address has no checksum in its capital letters and no account, so a slip in it would go unnoticed"

// A payee is an address that is checked for slips, since money sent to a mistyped one is gone.
type payee struct {
	address chain.Key
	// checksummed is false for letters of one case, in which one slip in 16 still gives an address.
	checksummed bool
}

func (p *payee) UnmarshalText(text []byte) (err error) {
	p.address, err = keys.ParseAddress(string(text))
	p.checksummed = keys.HasChecksum(string(text), p.address)
	return err
}

// check refuses a payee for whom neither a checksum nor an account vouches. An order that is repeated has been through it.
func (p payee) check(ctx context.Context, nodes *client.Client, wallet *client.Wallet, key string) error {
	if p.checksummed {
		return nil
	}
	if repeated, err := wallet.Has(ctx, key); err != nil || repeated {
		return err
	}
	switch account, err := nodes.Account(ctx, p.address); {
	case err != nil:
		return fmt.Errorf("the payee could not be looked up: %w", err)
	case account == client.Account{}:
		return fmt.Errorf("nothing was sent, since %s. Get it from the payee with its capitals, or check every digit and give %s",
			uncheckable, keys.FormatAddress(p.address))
	}
	return nil
}

// doubtUncheckablePayees marks each row whose payee has no checksum in the file, and no account.
func (f *payrollFile) doubtUncheckablePayees(ctx context.Context, nodes *client.Client) error {
	unopened, err := nodes.Unopened(ctx, slices.Collect(maps.Keys(f.unchecked)))
	if err != nil {
		return fmt.Errorf("nothing was sent, since the payees could not be looked up: %w", err)
	}
	for address := range unopened {
		f.unclear = append(f.unclear, sheet.Note{Line: f.unchecked[address], Text: uncheckable})
	}
	slices.SortStableFunc(f.unclear, func(a, b sheet.Note) int { return a.Line - b.Line })
	return nil
}
