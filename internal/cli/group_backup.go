package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/node/home"
)

// followerLag is well over the time in which a member that votes gets an entry that its leader has published.
const followerLag = time.Second

type groupBackup struct {
	Home   string `required:"" type:"existingdir" placeholder:"DIR" help:"The home of any member, which may be running."`
	To     string `required:"" type:"path" placeholder:"DIR" help:"The folder to make. It holds the anchor's key."`
	Anchor string `env:"KESTREL_ANCHOR" placeholder:"URL" help:"Also check that the copy has all that the anchor at these URLs has published by now."`
}

func (c *groupBackup) Run(ctx context.Context) error {
	h, err := home.LoadAnchor(c.Home)
	if err != nil {
		return err
	}
	if _, err := os.Lstat(c.To); err == nil {
		return fmt.Errorf("%s exists; choose a new folder, so that a backup which fails can't spoil the last one", c.To)
	}
	if err := disk.MakeFolder(filepath.Dir(c.To), 0o700); err != nil {
		return err
	}
	if isWithin(filepath.Dir(c.To), c.Home) || isWithin(filepath.Dir(c.To), h.Path(home.DataDir)) {
		return fmt.Errorf("%s is inside the home, and would be lost with it", c.To)
	}
	published, err := c.published(ctx, h)
	if err != nil {
		return err
	}
	// Only a copy that has passed gets the name.
	draft, err := os.MkdirTemp(filepath.Dir(c.To), "."+filepath.Base(c.To))
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if err := h.CopyTo(draft); err != nil {
		return err
	}
	log, err := restore(ctx, draft)
	switch {
	case err != nil:
		return fmt.Errorf("no backup was made, since a copy of %s does not restore whole; try another member: %w", c.Home, err)
	case log.Len() < published.Len:
		return fmt.Errorf("no backup was made, since %s is behind, with %d of the anchor's %d entries; try another member", c.Home, log.Len(), published.Len)
	case published.Len > 0 && errors.Is(log.Agrees(published), anchor.ErrDiverged):
		return fmt.Errorf("no backup was made, since %s has another history than the anchor; try another member", c.Home)
	}
	if err := errors.Join(os.Rename(draft, c.To), wholefile.SyncFolder(filepath.Dir(c.To))); err != nil {
		return err
	}
	newest := dateOf(log.Time())
	fmt.Printf("%s restores, with %d entries up to %s, and block %d final.\nIt holds the anchor's key and the operator's token, so guard it.\n", c.To, log.Len(), newest, log.Checkpoint().Height)
	return nil
}

// isWithin compares the folders themselves, since either path may lead through links.
func isWithin(inner, outer string) bool {
	target, _ := os.Stat(outer) // one that is missing holds nothing
	for inner, _ = filepath.EvalSymlinks(inner); ; inner = filepath.Dir(inner) {
		if info, err := os.Stat(inner); err == nil && target != nil && os.SameFile(info, target) {
			return true
		} else if inner == filepath.Dir(inner) {
			return false
		}
	}
}

// published returns once every member that votes has had the time to save what it gives.
func (c *groupBackup) published(ctx context.Context, h *home.Anchor) (head anchor.Head, err error) {
	if c.Anchor == "" {
		return head, nil
	}
	client := reachAnchor(ctx, c.Anchor)
	defer client.Close()
	asking, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if status, err := client.Status(asking); err != nil {
		return head, printable(err)
	} else if status.ChainID != h.Genesis.ChainID() {
		return head, fmt.Errorf("--anchor names the anchor of chain %s, and %s is of %s", status.ChainID, c.Home, h.Genesis.ChainID())
	}
	// Any member gives a status, though it is cut off. Only a leader that signs answers a challenge.
	var challenge chain.Hash
	_, _ = rand.Read(challenge[:]) // documented never to fail
	if head, err = client.Head(asking, challenge); err != nil {
		return head, fmt.Errorf("no backup was made, since no leader says what the anchor has published; without --anchor, the copy is only checked to be whole: %w", printable(err))
	}
	return head, wait.For(ctx, followerLag)
}

// restore opens a copy as its first start would, and then reads the old files too, which a start skips.
func restore(ctx context.Context, dir string) (_ *anchor.Log, err error) {
	copied, err := home.LoadAnchor(dir)
	if err != nil {
		return nil, err
	}
	if _, err := home.ReadAPIKeys(dir); err != nil {
		return nil, err
	}
	a, err := copied.LoadLog()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, a.Close()) }()
	if a.Log().Len() == 0 {
		return nil, errors.New("it holds no log")
	}
	return a.Log(), errors.Join(a.Shelf().Check(ctx.Err), a.TableCheck()())
}
