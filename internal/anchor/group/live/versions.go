package live

import (
	"cmp"
	"context"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/release"
)

// A frameHead comes before each message, and is the same in every version.
type frameHead struct {
	// Protocol is the version that is on at the sender, which may have applied a switch that the receiver has not.
	Protocol release.Protocol
	Size     uint32
}

// versions keeps a member from reading what its build may not understand.
type versions struct {
	spoken release.Protocol
	on     func() release.Protocol
	tooOld chan error
}

func versionsOf(cfg *group.Config) versions {
	v := versions{spoken: cmp.Or(cfg.Build.Protocol, release.Newest()), on: cfg.Protocol, tooOld: make(chan error, 1)}
	if v.on == nil {
		v.on = v.spoken.Oldest
	}
	return v
}

// offers keeps the version before even after a switch, so that a member which was left behind links and is told so.
func (v versions) offers(link string) []string { return v.spoken.Offers(link) }

func (v versions) understands(sent release.Protocol) bool {
	err := anchor.CheckSpoken(sent, v.spoken)
	if err != nil {
		select {
		case v.tooOld <- err:
		default:
		}
	}
	return err == nil
}

func (v versions) awaitTooOld(ctx context.Context) error {
	select {
	case err := <-v.tooOld:
		return err
	case <-ctx.Done():
		return nil
	}
}
