package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/wholefile"
)

// An order with a made-up ID is untold until a command has printed its outcome. Meanwhile it has an empty file beside the book.
// The command holds that file's lock, so equal payments that run at once are not taken for repeats.
type untold struct {
	// dir is empty if there is no book. The names of the files for equal orders begin with prefix, and end with the ID.
	dir, prefix string
	key         string
	lock        *flock.Flock
}

func untoldIn(dir string, terms ...any) *untold {
	sum := sha256.Sum256(fmt.Appendln(nil, terms...))
	return &untold{dir: dir, prefix: fmt.Sprintf("untold-%x-", sum[:12])}
}

func (u *untold) path(key string) string { return filepath.Join(u.dir, u.prefix+key) }

// mark is for a new order, before it is signed.
func (u *untold) mark(key string) error {
	if u.dir == "" {
		return nil
	}
	u.key, u.lock = key, flock.New(u.path(key))
	if err := u.lock.Lock(); err != nil {
		return err
	}
	return wholefile.SyncFolder(u.dir)
}

// keep notes that the command itself saw its order end, and could not say so. Its repeat then does.
func (u *untold) keep() error {
	if u.key == "" {
		return nil
	}
	return os.Truncate(u.path(u.key), 1)
}

// takeOver returns the ID of an equal order whose command was cut short, if there is one.
func (u *untold) takeOver(ctx context.Context, wallet *client.Wallet, isEqual func(client.Entry) bool) (string, error) {
	if u.dir == "" {
		return "", nil
	}
	names, err := fs.Glob(os.DirFS(u.dir), u.prefix+"*")
	for i := 0; i < len(names) && err == nil && u.key == ""; i++ {
		err = u.try(ctx, wallet, strings.TrimPrefix(names[i], u.prefix))
	}
	if err == nil && u.key == "" {
		err = u.refuseUnmarked(ctx, wallet, isEqual)
	}
	return u.key, err
}

// refuseUnmarked finds what a release with no such files left cut short: an equal order that nobody has seen in a block.
func (u *untold) refuseUnmarked(ctx context.Context, wallet *client.Wallet, isEqual func(client.Entry) bool) error {
	for suspect := ""; ; { // the book is read again, since a command may have ended between that and the look for its file
		pending, err := wallet.Pending(ctx)
		i := slices.IndexFunc(pending, func(e client.Entry) bool {
			if !strings.HasPrefix(e.Key, fmt.Sprintf("auto-%d-", e.Placed)) || e.State != client.Sent || e.Receipt != nil || !isEqual(e) {
				return false
			}
			_, err := os.Lstat(u.path(e.Key))
			return errors.Is(err, fs.ErrNotExist)
		})
		if i < 0 {
			return err
		} else if pending[i].Key == suspect {
			return cutShort(suspect, client.Sent)
		}
		suspect = pending[i].Key
	}
}

func (u *untold) try(ctx context.Context, wallet *client.Wallet, key string) error {
	u.lock = flock.New(u.path(key), flock.SetFlag(os.O_RDWR))
	locked, err := u.lock.TryLock()
	marked, gone := os.Stat(u.path(key))
	if errors.Is(gone, fs.ErrNotExist) { // its command has just ended
		return u.release()
	} else if !locked || gone != nil {
		return errors.Join(err, gone)
	}
	state, err := wallet.StateOf(ctx, key)
	recent := time.Since(marked.ModTime()) < chain.OrderLife
	switch {
	case err != nil:
		return err
	case state == "" && recent: // its command may be about to take the lock
		return u.release()
	case state == "" || state == client.Cancelled || state == client.Dropped:
		return u.tell(key)
	case (state == client.Sent || marked.Size() > 0) && recent:
		u.key = key
		return nil
	}
	// Its payer may have learned the outcome in another way, and so may mean a second payment.
	return cutShort(key, state)
}

func cutShort(key string, state client.State) error {
	return fmt.Errorf("nothing was sent, since an earlier command for an equal order was cut short, and that order is %s.\n"+
		"If this is the same debt, add --id %s, which pays at most once. If it is another, give it an --id of its own", state, key)
}

// tell notes that an order's outcome has been printed.
func (u *untold) tell(key string) error {
	if u.dir == "" || !strings.HasPrefix(key, "auto-") || strings.ContainsAny(key, `/\`) {
		return nil
	}
	if _, err := os.Lstat(u.path(key)); err != nil {
		return u.release()
	}
	return errors.Join(os.Remove(u.path(key)), u.release(), wholefile.SyncFolder(u.dir))
}

func (u *untold) release() error {
	if u.lock == nil {
		return nil
	}
	return u.lock.Close()
}
