package trust

import (
	"context"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client/internal/nodes"
)

// surveyNodes asks them beside the client's first call for terms, since a thief may run one of the anchor's URLs, as that
// of a member whose machine was taken. The result waits for their answers.
func (c *Checker) surveyNodes(ctx context.Context) (wait func()) {
	var asking sync.WaitGroup
	if !c.keys.surveyed.Load() {
		asking.Go(func() {
			if c.askNodesForHandovers(ctx, c.nodes.Witnesses); ctx.Err() == nil {
				c.keys.surveyed.Store(true)
			}
		})
	}
	return asking.Wait
}

// askNodesForHandovers counts the nodes that answered, and stops at enough.
func (c *Checker) askNodesForHandovers(ctx context.Context, enough int) (answers int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := make(chan error, len(c.nodes.URLs))
	for _, node := range c.nodes.URLs {
		go func() {
			var said api.Handovers
			err := c.nodes.Call(ctx, node+"/v1/handovers", 0, nil, &said)
			if err == nil || nodes.HasCode(err, api.CodeNotFound) { // a release with no such call has seen none
				err = c.keys.hear(c.checker.Verifier, node, said.Handovers)
			}
			failures <- err
		}()
	}
	for range c.nodes.URLs {
		if <-failures == nil {
			answers++
		}
		if answers >= enough {
			cancel()
		}
	}
	return answers
}
