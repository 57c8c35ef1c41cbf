package cli

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

type groupNewKey struct {
	Home string `required:"" type:"existingdir" placeholder:"DIR" help:"The home of any member, which may be running."`
}

func (c *groupNewKey) Run() error {
	if _, err := loadAsOwner(c.Home); err != nil {
		return err
	}
	key := keys.Generate()
	path, err := home.AddAnchorKey(c.Home, key)
	if err != nil {
		return err
	}
	fmt.Printf("Made the key %s.\nIts secret is in %s.\n", key.Public(), path)
	fmt.Printf("Copy that file by a safe way into the folder %s of every other member's home, as the user that runs it, and into your backups.\n", home.KeysDir)
	fmt.Printf("Then run: kestrel rules propose anchor_key=%s --notice 0s\n", key.Public())
	return nil
}

// A keyWatch lets an operator give a running member the next key.
type keyWatch struct {
	home  *home.Anchor
	ring  *keyring.Ring
	log   *slog.Logger
	fault atomic.Pointer[error]
}

func (w *keyWatch) lastFault() error { return *w.fault.Load() }

// watch looks once more when ctx ends, to save the mark of a key that has just been retired.
func (w *keyWatch) watch(ctx context.Context) {
	for ended := false; !ended; {
		ended = wait.For(ctx, time.Second/4) != nil
		added, err := w.home.SyncKeys(w.ring)
		for _, key := range added {
			w.log.Info("found a new key in the home", "key", key)
		}
		w.fault.Store(&err)
	}
}
