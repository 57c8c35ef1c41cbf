package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/sheet"
	"harbor.example/kestrel/keys"
)

func adviseOnPayee(err error) error {
	if errors.Is(err, keys.ErrUncheckable) {
		return fmt.Errorf("%w.\nGet it from its owner with its capitals, or check every digit and add --as-read", err)
	}
	return err
}

// payeeFlags are those of an operator's commands that name a payee. Only one with no checksum needs any.
type payeeFlags struct {
	AsRead  bool     `group:"An address with no checksum" help:"Take it as it is, since every digit has been checked."`
	Devnet  string   `group:"An address with no checksum" env:"KESTREL_DEVNET" placeholder:"DIR" help:"Or see that it has an account on a devnet."`
	Genesis string   `group:"An address with no checksum" env:"KESTREL_GENESIS" placeholder:"FILE" help:"Or on the chain with this genesis file."`
	Node    []string `group:"An address with no checksum" env:"KESTREL_NODE" placeholder:"URL" help:"That chain's nodes."`
}

func (f *payeeFlags) keyOf(ctx context.Context, p keys.Payee, anchor string) (chain.Key, error) {
	address, err := p.Key(func(address chain.Key) (has bool, err error) {
		if f.AsRead {
			return true, nil
		} else if f.Devnet == "" && len(words(f.Node)) == 0 {
			return false, errors.New("the address has no checksum in its capital letters, so a slip in it would go unnoticed.\n" +
				"Get it from its owner with its capitals, show that it has an account with --genesis and --node, or check every digit and add --as-read")
		}
		where := chainFlags{Devnet: f.Devnet, Genesis: f.Genesis, Anchor: anchor, Node: f.Node}
		err = where.use(ctx, false, func(ctx context.Context, nodes *client.Client) (err error) {
			has, err = nodes.HasAccount(ctx, address)
			return err
		})
		return has, err
	})
	if err == nil { // it needs only the genesis file
		err = (&chainFlags{Devnet: f.Devnet, Genesis: f.Genesis, Anchor: anchor, Node: []string{anchor}}).checkNoTestWallet(address, f.AsRead)
	}
	return address, adviseOnPayee(err)
}

// doubtUncheckablePayees marks each row whose payee has no checksum in the file, and no account.
func (f *payrollFile) doubtUncheckablePayees(ctx context.Context, nodes *client.Client) error {
	unopened, err := nodes.Unopened(ctx, slices.Collect(maps.Keys(f.unchecked)))
	if err != nil {
		return fmt.Errorf("nothing was sent, since the payees could not be looked up: %w", err)
	}
	for address := range unopened {
		f.unclear = append(f.unclear, sheet.Note{Line: f.unchecked[address], Text: keys.ErrUncheckable.Error()})
	}
	slices.SortStableFunc(f.unclear, func(a, b sheet.Note) int { return a.Line - b.Line })
	return nil
}
