// Hostile runs some validators' homes as one coalition, against a real cluster.
// It is for tests, and is no part of a release.
//
//	hostile [-seed N] HOME...
//	CENSORED_KEY=KEY hostile node --home HOME
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sync/errgroup"

	"harbor.example/kestrel/internal/base/numberflag"
	"harbor.example/kestrel/internal/node"
	"harbor.example/kestrel/internal/node/home"
)

func main() {
	seed := numberflag.Define[uint64](flag.CommandLine, "seed", rand.Uint64(), "draws the strategy")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, *seed, flag.Args())
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "hostile:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, seed uint64, dirs []string) error {
	if len(dirs) == 3 && dirs[0] == "node" {
		return runCensor(ctx, dirs[2])
	}
	var homes []*home.Node
	for _, dir := range dirs {
		h, err := home.LoadNode(dir)
		if err != nil {
			return err
		}
		homes = append(homes, h)
	}
	if len(homes) == 0 {
		return errors.New("name the homes of the validators to take over")
	}
	w := newWorld(homes[0].Genesis, seed)
	var members []*member
	for _, h := range homes {
		members = append(members, w.enlist(h.Key))
	}
	tasks, ctx := errgroup.WithContext(ctx)
	for i, h := range homes {
		tasks.Go(func() error { return node.RunIn(ctx, h, members[i]) })
	}
	tasks.Go(func() error { return w.followAnchor(ctx, homes[0].Config.Anchor.URL) })
	return tasks.Wait()
}
