package trust

import (
	"context"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client/internal/nodes"
)

// surveyNodes asks them beside a call for terms once a minute, since a thief may run one of the anchor's URLs, as that
// of a member whose machine was taken. The result waits for their answers.
func (c *Checker) surveyNodes(ctx context.Context) (wait func()) {
	var asking sync.WaitGroup
	if c.keys.needsSurvey() {
		asking.Go(func() {
			if asked := time.Now(); c.askNodesForHandovers(ctx, c.everyNode.Witnesses) > 0 && ctx.Err() == nil {
				c.keys.noteSurvey(asked)
			}
		})
	}
	return asking.Wait
}

// askNodesForHandovers counts the nodes that answered, and stops at enough.
func (c *Checker) askNodesForHandovers(ctx context.Context, enough int) (answers int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	failures := make(chan error, len(c.everyNode.URLs))
	for _, node := range c.everyNode.URLs {
		go func() {
			var said api.Handovers
			err := c.everyNode.Call(ctx, node+"/v1/handovers", 0, nil, &said)
			if err == nil || nodes.HasCode(err, api.CodeNotFound) { // a release with no such call has seen none
				err = c.keys.hear(c.checker.Verifier, node, said.Handovers)
			}
			failures <- err
		}()
	}
	for range c.everyNode.URLs {
		if <-failures == nil {
			answers++
		}
		if answers >= enough {
			cancel()
		}
	}
	return answers
}
