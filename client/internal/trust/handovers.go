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
			if asked := time.Now(); len(c.askNodesForHandovers(ctx, false)) > 0 && ctx.Err() == nil {
				c.keys.noteSurvey(asked)
			}
		})
	}
	return asking.Wait
}

// askNodesForHandovers returns the nodes that answered. Unless it is to hear all, it stops at the witnesses.
func (c *Checker) askNodesForHandovers(ctx context.Context, all bool) (heard []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		node string
		err  error
	}
	answers := make(chan answer, len(c.everyNode.URLs))
	for _, node := range c.everyNode.URLs {
		go func() {
			var said api.Handovers
			err := c.everyNode.Call(ctx, node+"/v1/handovers", 0, nil, &said)
			if err == nil || nodes.HasCode(err, api.CodeNotFound) { // a release with no such call has seen none
				err = c.keys.hear(c.checker.Verifier, node, said.Handovers)
			}
			answers <- answer{node, err}
		}()
	}
	for range c.everyNode.URLs {
		if a := <-answers; a.err == nil {
			heard = append(heard, a.node)
		}
		if !all && c.everyNode.Enough(heard) {
			cancel()
		}
	}
	return heard
}
