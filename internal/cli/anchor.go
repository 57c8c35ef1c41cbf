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
	Alone bool   `help:"Sign without the validators' word that the log is whole. Only for a chain on which a third of the stake or more is gone for good, or for a restore that asks for it. It counts once, at a start that follows a run without it on this machine."`
}

func (c *anchorCommand) Run(ctx context.Context) error {
	outliveReaders()
	h, err := loadAsOwner(c.Home)
	if err != nil {
		return err
	}
	return stayIfTooOld(ctx, c.serve(ctx, h), h.Config.Listen, h.OpenDoor, h.Config.Log)
}

// loadAsOwner is for a command that writes in a member's home.
func loadAsOwner(dir string) (*home.Anchor, error) {
	if err := home.ActAsOwner(dir); err != nil {
		return nil, err
	}
	return home.LoadAnchor(dir)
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
	keys := &keyWatch{home: h, ring: keyring.New(h.Key), log: log}
	_, fault := h.SyncKeys(keys.ring) // the log won't open if it needs a key that can't be read
	keys.fault.Store(&fault)
	listener, err := intake.Listen("tcp", h.Config.Listen)
	if err != nil {
		return err
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	serving, served := context.WithCancel(context.WithoutCancel(ctx))
	defer served()
	watcher.Go(func() { keys.watch(serving) })
	notes, err := home.OpenNotes()
	if err != nil {
		log.Warn("a folder is missing for the last reset, and for the note that --alone needs", "cause", err)
	}
	quick, _ := disk.SharedMemory() // OpenNotes has told of any failure
	if !c.Alone {
		watcher.Go(noteRuns(serving, h, notes, log))
	}
	err = h.BlameGenesis(server.Serve(ctx, listener, server.Config{
		Genesis: h.Genesis, Key: h.Key, Keys: keys.ring, KeysFault: keys.lastFault, Token: h.Token,
		Door: door, Dir: data, Memory: notes, QuickMemory: quick, Group: member, ListenFor: authority.RollCallTime,
		Room:  func() (disk.Room, error) { return disk.RoomAt(h.Path(home.DataDir)) },
		Mend:  func() error { return errors.Join(data.Mend(), raft.Mend()) },
		Alone: c.Alone && notes.SpendRun(h, time.Now()), AloneFlag: c.Alone,
		FirstProtocol: release.Newest(), Log: log, Loaded: h.RememberGenesis, Resigns: true,
	}))
	if errors.Is(err, authority.ErrNoSecret) {
		return errors.Join(err, keys.lastFault())
	}
	return err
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
