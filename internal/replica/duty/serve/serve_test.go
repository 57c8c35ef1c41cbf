package serve_test

import (
	"reflect"
	"testing"

	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestEachRequestIsAnsweredOrRefused(t *testing.T) {
	c := replicatest.Running(t)
	n, asker := c.Nodes[0], c.Nodes[1]
	tip := n.Chain.Head().Tip
	for want, answer := range map[wire.Want]wire.Subject{
		{Kind: wire.WantCommits, From: 1}:                                  wire.Commits{},
		{Kind: wire.WantRound, From: 2}:                                    wire.Commits{},
		{Kind: wire.WantHeaders, From: 2, Count: 2}:                        wire.Headers{},
		{Kind: wire.WantBatchHeaders, ID: tip.ID, From: tip.Seq, Count: 1}: wire.BatchHeaders{},
		{Kind: wire.WantBatch, ID: tip.ID, From: tip.Seq}:                  wire.Batch{},
		{Kind: wire.WantReport}:                                            &wire.Report{},
		{Kind: wire.WantSurvey}:                                            &wire.Survey{},
		{Kind: wire.WantCommits, From: 9}:                                  &wire.Refused{},
		{Kind: wire.WantRound, From: 3}:                                    &wire.Refused{},
		{Kind: wire.WantEntries, From: 9}:                                  &wire.Refused{},
		{Kind: wire.WantBatch, From: 1}:                                    &wire.Refused{},
		{Kind: wire.WantOutline}:                                           &wire.Refused{},
		{Kind: 99}:                                                         &wire.Refused{},
	} {
		n.Sent = nil
		n.Receive(asker.ID, wire.About(&want))
		c.Settle()
		if len(n.Sent) != 1 || reflect.TypeOf(n.Sent[0].Subjects()[0]) != reflect.TypeOf(answer) {
			t.Errorf("%+v did not get one %T", want, answer)
		}
	}
}
