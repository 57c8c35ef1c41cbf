package cli

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/logqueue"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/node/home"
)

type anchorCommand struct {
	Home  string `required:"" type:"path" placeholder:"DIR" help:"The member's folder, made by launch, group init, testnet or devnet."`
	Alone bool   `help:"Sign without the validators' word that the log is whole. Only for a chain on which a third of the stake or more is gone for good."`
}

func (c *anchorCommand) Run(ctx context.Context) error {
	outliveReaders()
	h, err := home.LoadAnchor(c.Home)
	if err != nil {
		return err
	}
	return stayIfTooOld(ctx, c.serve(ctx, h), h.Config.Listen, h.OpenDoor, h.Config.Log)
}

func (c *anchorCommand) serve(ctx context.Context, h *home.Anchor) error {
	lock, err := h.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	data, err := disk.OS(h.Path(home.DataDir))
	if err != nil {
		return err
	}
	member, err := h.Member()
	if err != nil {
		return err
	}
	log, flush := logqueue.Open(os.Stderr, h.Config.Log.Logger)
	defer flush()
	door, err := h.OpenDoor(ctx, log)
	if err != nil {
		return err
	}
	defer door.Close()
	ring := keyring.New(h.Key)
	if _, err := h.SyncKeys(ring); err != nil {
		return err
	}
	listener, err := intake.Listen("tcp", h.Config.Listen)
	if err != nil {
		return err
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	serving, served := context.WithCancel(context.WithoutCancel(ctx))
	defer served()
	watcher.Go(func() { watchKeys(serving, h, ring, log) })
	return h.BlameGenesis(server.Serve(ctx, listener, server.Config{
		Genesis: h.Genesis, Key: h.Key, Keys: ring, Token: h.Token,
		Door: door, Dir: data, Memory: openMemory(log), Group: member, Alone: c.Alone, ListenFor: authority.RollCallTime,
		FirstProtocol: release.Newest(), Log: log, Loaded: h.RememberGenesis, Resigns: true,
	}))
}

// openMemory does without a folder that it can't have, since each holds only a spare copy.
func openMemory(log *slog.Logger) (dirs []disk.Dir) {
	for _, open := range []func() (disk.Dir, error){disk.SharedMemory, openUsersCache} {
		if dir, err := open(); err != nil {
			log.Warn("one folder for spare copies of the last reset is missing", "cause", err)
		} else {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// openUsersCache gives a folder that outlasts a reboot, and is in no home's backup.
func openUsersCache() (disk.Dir, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return nil, err
	}
	return disk.OS(filepath.Join(cache, "kestrel"))
}
