package cli

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/keys"
)

type groupNewKey struct {
	Home string `required:"" type:"existingdir" placeholder:"DIR" help:"The home of any member, which may be running."`
}

func (c *groupNewKey) Run() error {
	if _, err := home.LoadAnchor(c.Home); err != nil {
		return err
	}
	key := keys.Generate()
	path, err := home.AddAnchorKey(c.Home, key)
	if err != nil {
		return err
	}
	fmt.Printf("Made the key %s.\nIts secret is in %s.\n", key.Public(), path)
	fmt.Printf("Copy that file by a safe way into the folder %s of every other member's home, and into your backups.\n", home.KeysDir)
	fmt.Printf("Then run: kestrel rules propose anchor_key=%s --notice 0s\n", key.Public())
	return nil
}

// watchKeys lets an operator give a running member the next key, until ctx ends.
func watchKeys(ctx context.Context, h *home.Anchor, ring *keyring.Ring, log *slog.Logger) {
	complain := rate.Sometimes{Interval: time.Minute}
	for ended := false; !ended; {
		ended = wait.For(ctx, time.Second/4) != nil
		added, err := h.SyncKeys(ring)
		for _, key := range added {
			log.Info("found a new key in the home", "key", key)
		}
		if err != nil {
			complain.Do(func() { log.Warn("can't use the home's folder of keys", "cause", err) })
		}
	}
}
