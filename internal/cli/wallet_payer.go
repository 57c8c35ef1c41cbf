package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

// payerFlags are those of the commands that deal with the key's orders.
type payerFlags struct {
	Record   string `type:"path" env:"KESTREL_RECORD" placeholder:"DIR" help:"Where the wallet notes its unfinished commands (default: wallet-record, beside the key file)."`
	NoRecord bool   `env:"KESTREL_NO_RECORD" help:"Read and write no such notes, as a worker whose orders all have an ID."`
	walletFlags
	chainFlags
}

// A payer is all that such a command works with.
type payer struct {
	*client.Wallet
	nodes  *client.Client
	record record
}

// An onlooker stands for the key in a command that signs nothing, which so needs no passphrase.
type onlooker chain.Key

func (o onlooker) Public() chain.Key             { return chain.Key(o) }
func (onlooker) Sign(chain.Hash) chain.Signature { panic("this command signs nothing") }

func (f *payerFlags) usePayer(ctx context.Context, signs bool, run func(context.Context, *payer) error) error {
	address, err := f.public()
	var key chain.Signer = onlooker(address)
	if err == nil && signs {
		key, err = f.key()
	}
	if err != nil {
		return err
	}
	keyPath, err := filepath.EvalSymlinks(f.Key) // every link to a key leads to one record
	if err != nil {
		return err
	}
	dir := cmp.Or(f.Record, filepath.Join(filepath.Dir(keyPath), "wallet-record"))
	return f.use(ctx, signs, func(ctx context.Context, nodes *client.Client) error {
		p := &payer{nodes.Wallet(key), nodes, record{chainID: nodes.ChainID(), payer: address}}
		if f.NoRecord {
			return run(ctx, p)
		}
		// A key in a folder that takes no files can still pay whatever has an ID.
		if _, err := nodes.OpenWallet(key, dir); err != nil {
			if _, missing := os.Stat(dir); missing == nil || f.Record != "" {
				return fmt.Errorf("%w; name another with --record", err)
			}
		}
		p.record.dir = dir
		return run(ctx, p)
	})
}

// A moment is a time as a user typed it.
type moment struct{ time.Time }

func (m *moment) UnmarshalText(text []byte) (err error) {
	if m.Time, err = time.Parse(time.RFC3339, strings.TrimSpace(string(text))); err != nil || m.Unix() <= 0 {
		return fmt.Errorf("%q is not a time such as 2027-01-31T09:00:00Z", text)
	}
	return nil
}

// given returns a flag's value, or the zero value if it was left out.
func given[T any](flag *T) T { return *cmp.Or(flag, new(T)) }

func placedFlag(placed time.Time) string {
	if placed.IsZero() {
		return ""
	}
	return " --placed " + placed.Format(time.RFC3339)
}

func counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return number(n).String() + " " + noun
}

// isOver reports whether an error is the order's last word, so that repeating the command is of no use.
func isOver(err error) bool {
	return errors.Is(err, client.ErrKeyReused) || errors.Is(err, client.ErrCancelled) || errors.Is(err, client.ErrOld)
}
