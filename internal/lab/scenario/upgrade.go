package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/wait"
)

// binaryOf returns the program that a step's build names, or "".
func (r *run) binaryOf(build string) string {
	return map[string]string{"old": r.Binary, "new": r.UpgradeBinary}[build]
}

// switchProtocol turns on the latest version that a member's build speaks, if that is not on.
func (r *run) switchProtocol(ctx context.Context, step *Step) error {
	group, err := r.anchor.client.Group(ctx)
	if err != nil {
		return err
	}
	on := ask(r.anchor, (*anchor.Log).Protocol)
	latest := on
	for _, m := range group.Members {
		latest = max(latest, release.Protocol(m.Protocol))
	}
	if r.switched = latest > on; !r.switched {
		r.say(fmt.Sprintf("No build speaks a version after %d, so nothing is switched on and no build is too old.", on))
		return nil
	} else if latest > release.Newest() {
		return fmt.Errorf("this build can't judge a chain on protocol %d; play the scenario with the new binary", latest)
	}
	change := *step
	change.Set = fmt.Sprintf("protocol=%d", latest)
	return r.changeRulesAt(ctx, &change, nil)
}

var tooOldMetric = regexp.MustCompile(`(?m)^kestrel_too_old\S* 1$`)

// expectTooOld waits until a process says so to probes, to clients and to scrapers alike. With no switch, it must be ready instead.
func (r *run) expectTooOld(ctx context.Context, step *Step, node int) error {
	ctx, cancel := context.WithTimeoutCause(ctx, step.Within.Duration, fmt.Errorf("it did not say rightly whether it is too old within %s", step.Within))
	defer cancel()
	refuses := func(path string) bool {
		err := r.cluster.Probe(ctx, node, path, func(io.Reader) error { return nil })
		return err != nil && strings.Contains(err.Error(), "too_old")
	}
	showsMetric := func(metrics io.Reader) error {
		text, err := io.ReadAll(metrics)
		if err == nil && !tooOldMetric.Match(text) {
			err = errors.New("the metric is not set")
		}
		return err
	}
	isRight := func() bool {
		if !r.switched {
			return r.cluster.IsReady(ctx, node)
		}
		return refuses("/readyz") && refuses("/v1/status") && r.cluster.Probe(ctx, node, "/metrics", showsMetric) == nil
	}
	for !isRight() {
		if wait.For(ctx, groupPoll) != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}
