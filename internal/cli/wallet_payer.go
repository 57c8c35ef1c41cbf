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
	"harbor.example/kestrel/keys"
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
	access client.Access
	// signsWithOthers says that other keys than the wallet's own are to sign.
	signsWithOthers bool
	// walletIn returns a like wallet whose orders lie in some space.
	walletIn func(space chain.Key) *client.Wallet
}

// accountFlags are those of a command that may be about another account than the key's.
type accountFlags struct {
	Account *keys.Address `group:"Who signs" placeholder:"ADDRESS" help:"The account, if its address is not the key's."`
	payerFlags
}

// signerFlags are those of the commands that sign.
type signerFlags struct {
	Grant        string        `group:"Who signs" placeholder:"NAME" help:"Sign under this grant of the account's, and not as its controller."`
	Sponsor      *keys.Address `group:"Who signs" placeholder:"ADDRESS" help:"An account that signs too, and pays the fee."`
	SponsorGrant string        `group:"Who signs" placeholder:"NAME" help:"The grant under which the sponsor signs."`
	Cosigner     []string      `group:"Who signs" type:"path" sep:"none" placeholder:"FILE" help:"Sign with this key file too. It may be repeated."`
	Unsigned     string        `group:"Who signs" type:"path" placeholder:"FILE" help:"Sign nothing, and write a proposal for 'wallet sign' and 'wallet send'."`
	At           *moment       `group:"Who signs" placeholder:"TIME" help:"When the proposal is to be sent, if not within 20 minutes. It needs your own --id, and no date."`
	MaxFee       *number       `group:"Who signs" placeholder:"N" help:"The most that the transaction may cost (default: the fees in force)."`
	accountFlags

	// payee is the grant's, for a command that is the payee's own.
	payee chain.Key
}

func (f *payerFlags) usePayer(ctx context.Context, signs bool, run func(context.Context, *payer) error) error {
	return (&accountFlags{payerFlags: *f}).usePayer(ctx, signs, run)
}

func (f *accountFlags) usePayer(ctx context.Context, signs bool, run func(context.Context, *payer) error) error {
	return (&signerFlags{accountFlags: *f}).usePayer(ctx, signs, run)
}

// usePayer opens no key for a command that signs nothing, which so needs no passphrase.
func (f *signerFlags) usePayer(ctx context.Context, signs bool, run func(context.Context, *payer) error) error {
	account, err := f.address(f.Account)
	var signers []client.Key
	if err = cmp.Or(err, f.check()); err == nil && signs && f.Unsigned == "" {
		signers, err = f.openKeys(f.Cosigner)
	}
	if err != nil {
		return err
	}
	return f.use(ctx, signs, func(ctx context.Context, nodes *client.Client) error {
		walletIn := func(space chain.Key) *client.Wallet {
			w := nodes.WalletAt(client.Access{Account: account, Grant: f.Grant, Payee: space}, signers...)
			if w.At, w.MaxFee = given(f.At).Time, uint64(given(f.MaxFee)); f.Sponsor != nil {
				w.Sponsor = &client.Access{Account: chain.Key(*f.Sponsor), Grant: f.SponsorGrant}
			}
			return w
		}
		dir, err := f.openRecord(nodes)
		if err != nil {
			return err
		}
		own, _ := f.public() // a command with --account may have no key
		notes, access := record{dir, nodes.ChainID(), account, own, f.who(), f.payee}, client.Access{Account: account, Grant: f.Grant, Payee: f.payee}
		return f.propose(run(ctx, &payer{walletIn(f.payee), nodes, notes, access, f.Unsigned != "" || f.Cosigner != nil, walletIn}))
	})
}

// who returns the flags that any advised command needs too, or it would be about the key's own account.
func (f *signerFlags) who() (flags string) {
	if f.Account != nil {
		flags += " --account " + keys.FormatAddress(chain.Key(*f.Account))
	}
	if f.Grant != "" {
		flags += " " + shellFlag("--grant", f.Grant)
	}
	return flags
}

func (f *signerFlags) check() error {
	switch {
	case f.SponsorGrant != "" && f.Sponsor == nil:
		return errors.New("--sponsor-grant needs a --sponsor")
	case f.At != nil && f.Unsigned == "":
		return errors.New("--at needs --unsigned, since nothing can be sent before then")
	case f.Unsigned != "" && f.Cosigner != nil:
		return errors.New("--unsigned signs nothing, so it takes no --cosigner")
	case f.MaxFee != nil && *f.MaxFee == 0:
		return errors.New("--max-fee must be at least 1")
	}
	return nil
}

// openRecord returns the record's folder, or nothing if the wallet keeps none.
func (f *payerFlags) openRecord(nodes *client.Client) (string, error) {
	keyPath, noKey := filepath.EvalSymlinks(f.Key) // every link to a key leads to one record
	if f.NoRecord || noKey != nil && f.Record == "" {
		return "", nil
	}
	dir := cmp.Or(f.Record, filepath.Join(filepath.Dir(keyPath), "wallet-record"))
	// A key in a folder that takes no files can still pay whatever has an ID.
	if err := nodes.RememberIn(dir); err != nil {
		if _, missing := os.Stat(dir); missing == nil || f.Record != "" {
			return "", fmt.Errorf("%w; name another with --record", err)
		}
	}
	return dir, nil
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
