package server_test

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/lab/slow"
)

// A linedCaller polls only until the anchor signs. All that it learns after that comes on a line.
type linedCaller struct {
	*remote.Lines
	held           remote.Holding
	final, leaders atomic.Uint64
}

func (s *site) callOnLines(urls string, count int) (all []*linedCaller) {
	var running, polling sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	s.Cleanup(func() { stop(); running.Wait() })
	for i := range count {
		key, v := s.Key(i), &linedCaller{held: remote.Holding{Hash: s.ID}}
		client := remote.NewClient(urls, key.Public())
		v.Lines = client.Lines(remote.LinesConfig{
			ChainID: s.ID, Key: statement.Local(key), Wanted: func() bool { return true }, NewLeader: func() { v.leaders.Add(1) },
			Entries: func(entries []anchor.Entry) {
				if proof := entries[len(entries)-1].Proof; proof != nil {
					v.final.Store(uint64(proof.Height))
				}
			},
		})
		polling.Go(func() {
			for v.held.Len == 0 {
				page, _ := client.Follow(ctx, v.held.SignedBy(s.ID, key), math.MaxUint64)
				if page.Roll != nil {
					v.held.Roll = *page.Roll
				}
				for _, e := range page.Entries {
					v.held.Len, v.held.Saved, v.held.Hash = e.Index+1, e.Index+1, e.Hash(s.ID)
				}
			}
		})
		running.Go(func() { v.Run(ctx); client.Close() })
		all = append(all, v)
	}
	polling.Wait()
	return all
}

func takingLines(cfg *server.Config) { cfg.Alone, cfg.FirstProtocol = false, release.Lines }

func TestLinesMakeBlocksFinalForALargeSetThroughTheLossOfTheLeader(t *testing.T) {
	slow.Test(t)
	const count = 150
	c := anchortest.New(count, count, time.Hour)
	members := launchGroup(t, c, takingLines, disk.NewMemory(), disk.NewMemory(), disk.NewMemory())
	urls := strings.Join([]string{members[0].url, members[1].url, members[2].url}, ",")
	callers, prover := members[0].callOnLines(urls, count), remote.NewClient(urls, chain.Key{})
	defer prover.Close()
	run := c.Run(members[0].log, c.Genesis.Header(), 0, 2)
	finalize := func(watcher *member, height int) {
		for _, v := range callers {
			v.held.Kept = chain.Height(height)
			v.Acknowledge(v.held)
		}
		watcher.eventually("final at every caller", func() bool {
			_ = prover.Prove(t.Context(), run[:height]) // a new leader needs it again
			return !slices.ContainsFunc(callers, func(v *linedCaller) bool { return v.final.Load() < uint64(height) })
		})
	}
	toldOf := func(leaders uint64) func() bool {
		return func() bool {
			return !slices.ContainsFunc(callers, func(v *linedCaller) bool { return v.leaders.Load() < leaders })
		}
	}
	members[0].eventually("known to lead", toldOf(1))
	finalize(members[0], 1)
	leader, others := leaderOf(members, "POST /v1/proofs")
	leader.must(leader.stop())
	finalize(others[0], 2)
	others[0].eventually("replaced", toldOf(2))
}

func TestABadFrameEndsItsLine(t *testing.T) {
	s := serveUnread(t, anchortest.New(4, 8, time.Hour), disk.NewMemory(), takingLines)
	forged := remote.Hold(s.ID, s.Key(0), 0, s.ID)
	forged.Kept++
	var frame bytes.Buffer
	s.must(remote.WriteFrame(&frame, remote.Said{Holding: &forged}))
	for name, bad := range map[string][]byte{"forged": frame.Bytes(), "too long": {0, 1, 0, 0}, "malformed": {0, 0, 0, 1, 0xff}} {
		body, sayings := io.Pipe()
		answer, err := http.DefaultTransport.RoundTrip(must.Get(http.NewRequest(http.MethodPost, s.url+remote.LinePath, body)))
		s.must(err)
		must.Get(sayings.Write(bad))
		_ = remote.WriteFrame(sayings, remote.Said{Ping: 1}) // the line may have ended already
		for told := new(remote.Told); remote.ReadFrame(answer.Body, remote.MaxPageBytes, told) == nil; {
			if told.Pong != 0 {
				t.Fatalf("the line went on after a frame that was %s", name)
			}
		}
		sayings.Close()
		answer.Body.Close()
	}
}
