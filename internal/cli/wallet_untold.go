package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/tx"
)

// An untold is a command with no --id. Its note is named by its terms and the ID that it has made, so that an equal command can
// take it up if it is killed. It holds the note's lock meanwhile, since equal commands that run at once are different debts.
type untold struct {
	*payer
	// prefix is as in 3a79a525, whose notes are so taken up too.
	prefix   string
	transfer tx.Transfer
	release  func()
}

func (p *payer) untold(command string, to chain.Key, transfer tx.Transfer) *untold {
	var reference any = transfer.Reference
	if short, fits := transfer.Reference.Short(); fits {
		reference = short
	}
	return &untold{p, "untold-" + shortHash(p.record.chainID, p.record.payer, command, to, transfer.Amount, reference) + "-", transfer, func() {}}
}

// mark is for a new ID, before anything is signed.
func (u *untold) mark(id string) (err error) {
	if u.record.dir == "" {
		return nil
	}
	n := &note{ID: id, Transfer: &u.transfer, path: filepath.Join(u.record.dir, u.prefix+id)}
	release, _, err := hold(n.path)
	if err == nil {
		u.release, err = release, u.record.write(n)
	}
	if err != nil {
		return fmt.Errorf("nothing was sent, since the order's ID can't be noted; give an --id, another --record or --no-record: %w", err)
	}
	return nil
}

// takeUp returns the ID of an equal order whose command was cut short, if there is one.
func (u *untold) takeUp(ctx context.Context) (string, error) {
	for _, path := range u.record.glob(u.prefix + "*") {
		release, held, err := hold(path)
		if err != nil {
			return "", err
		} else if !held {
			continue
		}
		id := strings.TrimPrefix(filepath.Base(path), u.prefix)
		if goesOn, err := u.judge(ctx, path, id); goesOn {
			u.release = release
			return id, nil
		} else if release(); err != nil {
			return "", err
		}
	}
	return "", nil
}

func (u *untold) judge(ctx context.Context, path, id string) (goesOn bool, err error) {
	n, err := readNote(path)
	if errors.Is(err, fs.ErrNotExist) { // its command has just ended
		return false, nil
	} else if err != nil {
		return false, err
	}
	outcome, err := u.nodes.Show(ctx, u.Address(), client.Order{Key: id})
	switch {
	case err != nil && !errors.Is(err, client.ErrNeedsArchive) && !errors.Is(err, client.ErrOld):
		return false, fmt.Errorf("this run has sent nothing, since it can't look up %s, an equal order whose command was cut short: %w", id, err)
	case outcome.State == client.Cancelled || outcome.State == client.Dropped:
		return false, os.Remove(path)
	case err == nil && !n.Told && time.Since(n.written) < chain.OrderLife:
		return true, nil
	}
	// Its payer may have learned the outcome in another way, or may be paying next month's debt.
	state := string(outcome.State)
	if err != nil {
		state = "too old to look up"
	}
	return false, fmt.Errorf("nothing was sent, since an earlier command for an equal order was cut short, and that order is %s.\n"+
		"If this is the same debt, add --id %s, which pays at most once. If it is another, give it an --id of its own", state, id)
}
