package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/launch"
)

const groupPoll = 200 * time.Millisecond

// changeFlags are those of the commands that change the members. Each of them may be run again.
type changeFlags struct {
	Anchor  string        `required:"" env:"KESTREL_ANCHOR" placeholder:"URL" help:"Any member's HTTP API, or several with commas."`
	Token   string        `required:"" env:"KESTREL_TOKEN" placeholder:"T" help:"The operator's token, from a member's home."`
	Timeout time.Duration `default:"10m" help:"When to stop waiting. The group goes on with the change."`
}

type groupAdd struct {
	Members []seatArgument `arg:"" help:"Each as NAME=URL. For a member that the group has, this changes the URL."`
	changeFlags
}

func (c *groupAdd) Run(ctx context.Context) error { return c.change(ctx, c.Members, "") }

type groupReplace struct {
	Old string       `arg:"" help:"The name of the member that goes."`
	New seatArgument `arg:"" help:"The running member that comes, as NAME=URL."`
	changeFlags
}

func (c *groupReplace) Run(ctx context.Context) error {
	if c.Old == c.New.Name { // the seat only moves
		return c.change(ctx, []seatArgument{c.New}, "")
	}
	return c.change(ctx, []seatArgument{c.New}, c.Old)
}

type groupRemove struct {
	Name string `arg:"" help:"The member's name."`
	changeFlags
}

func (c *groupRemove) Run(ctx context.Context) error { return c.change(ctx, nil, c.Name) }

// A groupChange is one command's calls.
type groupChange struct {
	*remote.Client
	token string
	// listed has the members' own URLs, and so gets no secret. It watches a removal, which the given member may not outlast.
	listed *remote.Client
	// seen is the group at the last look.
	seen *api.AnchorGroup
}

func (f *changeFlags) change(ctx context.Context, coming []seatArgument, going string) (err error) {
	c := &groupChange{Client: reachAnchor(ctx, f.Anchor), token: f.Token}
	defer c.Close()
	ctx, cancel := context.WithTimeoutCause(ctx, f.Timeout, fmt.Errorf("gave up at the --timeout of %s", f.Timeout))
	defer cancel()
	if c.seen, err = c.Group(ctx); err != nil {
		return printable(err)
	}
	if going != "" && c.seen.Member(going) == nil && !slices.Contains(c.seen.Former, going) {
		return fmt.Errorf("the group has no member %q; 'kestrel group status' lists them", going)
	}
	// A single anchor does not know how others reach it, unless the command says so, or this is how.
	if alone := c.seen.Members; len(alone) == 1 && alone[0].URL == "" && len(coming) > 0 && coming[0].Name != alone[0].Name {
		var own seatArgument
		if err := own.UnmarshalText([]byte(alone[0].Name + "=" + api.SplitURLs(f.Anchor)[0])); err != nil || (launch.IsLocalURL(own.URL) && !launch.IsLocalURL(coming[0].URL)) {
			return fmt.Errorf("first name the anchor itself, as %s=URL, with the URL at which the new members reach it", alone[0].Name)
		}
		coming = append([]seatArgument{own}, coming...)
	}
	for _, seat := range coming {
		if err := c.add(ctx, remote.Seat(seat)); err != nil {
			return printable(err)
		}
	}
	if going != "" {
		if err := c.remove(ctx, going); err != nil {
			return printable(err)
		}
	}
	fmt.Printf("The anchor has %s.\n", describeGroup(c.seen))
	if strings.Contains(f.Anchor, "https://") {
		fmt.Println("Give nodes and wallets every member's https:// URL.")
	} else {
		fmt.Printf("Give nodes and wallets every member's URL: %s\n", plainText(strings.Join(urlsOf(c.seen), ",")))
	}
	return nil
}

func urlsOf(g *api.AnchorGroup) (urls []string) {
	for _, m := range g.Members {
		if m.URL != "" {
			urls = append(urls, m.URL)
		}
	}
	return urls
}

func (c *groupChange) add(ctx context.Context, seat remote.Seat) error {
	if err := c.insist(ctx, func() error { return c.AddMember(ctx, c.token, seat) }); err != nil {
		return err
	}
	const caughtUp = "has caught up, and gets its vote once the validators have saved the change"
	said := ""
	return c.await(ctx, func(g *api.AnchorGroup) bool {
		m := g.Member(seat.Name)
		state := "is catching up"
		switch {
		case m == nil:
			return false
		case m.Voting && !g.Changing:
			state = "votes"
		case m.Role == "absent":
			state = "has a seat, and the leader waits to hear from it at " + seat.URL
		case m.Counts && (g.Changing || said == caughtUp):
			state = caughtUp
		}
		if state != said {
			fmt.Printf("%s %s.\n", seat.Name, state)
		}
		said = state
		return m.Voting && !g.Changing
	})
}

func (c *groupChange) remove(ctx context.Context, name string) error {
	if urls := urlsOf(c.seen); len(urls) > 0 {
		c.listed = remote.NewClient(strings.Join(urls, ","), chain.Key{})
		defer c.listed.Close()
	}
	ask := func() error {
		if g := c.look(ctx); g != nil && g.Member(name) == nil { // an earlier call's answer was lost
			return nil
		}
		return c.RemoveMember(ctx, c.token, name)
	}
	if err := c.insist(ctx, ask); err != nil {
		return err
	}
	if err := c.await(ctx, func(g *api.AnchorGroup) bool { return g.Member(name) == nil && !g.Changing }); err != nil {
		return err
	}
	fmt.Printf("%s has left. Stop it, and erase its home, which holds the anchor's key and the operator's token. If you can't, replace both.\n", name)
	return nil
}

// insist waits out a change of leader, or another change of the members.
func (c *groupChange) insist(ctx context.Context, call func() error) error {
	for {
		err := call()
		if refusal, ok := errors.AsType[*api.Error](err); err == nil || (ok && !refusal.Temporary()) {
			return err
		}
		if cause := wait.For(ctx, groupPoll); cause != nil {
			return fmt.Errorf("%w: %w", cause, err)
		}
	}
}

// look returns the group as a leader sees it, or nil.
func (c *groupChange) look(ctx context.Context) *api.AnchorGroup {
	for _, members := range []*remote.Client{c.Client, c.listed} {
		if members == nil {
			continue
		}
		if g, err := members.Group(ctx); err == nil && g.Leader != "" {
			return g
		}
	}
	return nil
}

func (c *groupChange) await(ctx context.Context, done func(*api.AnchorGroup) bool) error {
	for {
		if g := c.look(ctx); g != nil && done(g) {
			c.seen = g
			return nil
		}
		if err := wait.For(ctx, groupPoll); err != nil {
			return fmt.Errorf("%w; the group goes on with the change, and 'kestrel group status' shows it", err)
		}
	}
}
