package intake

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/internal/base/wait"
)

// rereadEvery is a poll, since notices of changes miss the links that orchestrators swap, and network disks.
const rereadEvery = time.Second

// A reading is what some files held, or why they could not be read.
type reading struct {
	contents [][]byte
	err      error
}

func read(paths []string) (r reading) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		r.contents, r.err = append(r.contents, content), errors.Join(r.err, err)
	}
	return r
}

// reread parses some files now, and whenever they change until ctx ends. Parse is given the value in force, or nil at
// first, and that stays for as long as it refuses the change. The result touches no disk, so a disk that hangs holds up no call.
func reread[T any](ctx context.Context, log *slog.Logger, parse func(files reading, inForce *T) (*T, error), paths ...string) (current func() *T, err error) {
	var value atomic.Pointer[T]
	last := read(paths)
	first, err := parse(last, nil)
	if err != nil {
		return nil, err
	}
	value.Store(first)
	go func() {
		for refused := false; wait.For(ctx, rereadEvery) == nil; {
			now := read(paths)
			changed := !slices.EqualFunc(now.contents, last.contents, bytes.Equal)
			if !changed && !refused {
				continue
			}
			next, err := parse(now, value.Load())
			last, refused = now, err != nil
			if !refused {
				value.Store(next)
				log.Info("reread changed files", "files", paths)
			} else if changed {
				log.Warn("changed files can't be used, so their last contents stay in force", "files", paths, "error", err)
			}
		}
	}()
	return value.Load, nil
}
