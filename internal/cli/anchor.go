package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/base/logqueue"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/node/home"
)

type anchorCommand struct {
	Home  string `required:"" type:"path" placeholder:"DIR" help:"The member's folder, made by launch, group init, testnet or devnet."`
	Alone bool   `help:"Sign without the validators' word that the log is whole. Only for a chain on which a third of the stake or more is gone for good. It counts once, at a start that follows a run without it on this machine."`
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
	log, flush := logqueue.Open(os.Stderr, h.Config.Log.Logger)
	defer flush()
	rewritten := func(path string) {
		log.Error("another program deleted or replaced a file that the anchor had open, so the anchor wrote it again; keep such jobs out of the home", "file", path)
	}
	data, err := disk.Keep(h.Path(home.DataDir), rewritten)
	if err != nil {
		return err
	}
	raft, err := disk.Keep(h.Path(home.GroupDir), rewritten)
	if err != nil {
		return err
	}
	member := group.Config{Dir: raft}
	member.Name, member.Roster = h.Config.Seat()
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
	notes, err := home.OpenNotes()
	if err != nil {
		log.Warn("a folder is missing for the last reset, and for the note that --alone needs", "cause", err)
	}
	if !c.Alone {
		watcher.Go(noteRuns(serving, h, notes, log))
	}
	return h.BlameGenesis(server.Serve(ctx, listener, server.Config{
		Genesis: h.Genesis, Key: h.Key, Keys: ring, Token: h.Token,
		Door: door, Dir: data, Memory: notes, Group: member, ListenFor: authority.RollCallTime,
		Mend:  func() error { return errors.Join(data.Mend(), raft.Mend()) },
		Alone: c.Alone && notes.SpendRun(h, time.Now()), AloneFlag: c.Alone,
		FirstProtocol: release.Newest(), Log: log, Loaded: h.RememberGenesis, Resigns: true,
	}))
}

// noteRuns lets the next start have --alone, until ctx ends.
func noteRuns(ctx context.Context, h *home.Anchor, notes home.Notes, log *slog.Logger) (noting func()) {
	note := func() {
		if err := notes.NoteRun(h, time.Now()); err != nil {
			log.Warn("could not note this run outside the home, so --alone may not count at the next start", "cause", err)
		}
	}
	note()
	return func() {
		for wait.For(ctx, home.NoteRunEvery) == nil {
			note()
		}
	}
}
