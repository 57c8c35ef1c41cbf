package httpapi

import (
	"context"
	"sync"
	"time"

	"harbor.example/kestrel/api"
)

const (
	// groupAge is how long an answer is reused, so that no number of readers makes work for the anchor.
	groupAge     = time.Second
	groupTimeout = 2 * time.Second
)

var errNoGroup = api.Refuse(api.CodeNotReady, "the anchor did not say who its members are")

type lastGroup struct {
	mu    sync.Mutex
	group *api.AnchorGroup
	taken time.Time
}

// getAnchorGroup waits outside its lane, so a silent anchor holds up no other report.
func (s *server) getAnchorGroup(c *call) error {
	group := s.anchorGroup()
	if group == nil {
		return errNoGroup
	}
	return c.answer(func() (any, error) { return group, nil })
}

func (s *server) anchorGroup() *api.AnchorGroup {
	last := &s.lastGroup
	last.mu.Lock()
	defer last.mu.Unlock()
	if s.AnchorGroup == nil || time.Since(last.taken) < groupAge {
		return last.group
	}
	ctx, cancel := context.WithTimeout(context.Background(), groupTimeout)
	defer cancel()
	group, err := s.AnchorGroup(ctx)
	if last.group, last.taken = nil, time.Now(); err == nil {
		for i := range group.Members {
			group.Members[i].URL = ""
		}
		last.group = group
	}
	return last.group
}
