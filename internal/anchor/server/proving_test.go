package server

import (
	"bytes"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/keys"
)

const roundAmongMembers = 60 * time.Millisecond

// farMembers take a round to confirm that this member leads.
type farMembers struct{ group.Port }

func (p farMembers) Read(turn group.Turn, read uint64) {
	time.AfterFunc(roundAmongMembers, func() { p.Port.Read(turn, read) })
}

func TestNoProofWaitsForTheAnswerToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, time.Hour)
		s, log := openServer(t, c, keys.Verifier{}), anchor.NewLog(c.Genesis)
		must.Pass(t, s.with(t.Context(), func(decider *service.Service) error { decider.Attach(farMembers{s.group}); return nil }))
		must.Get(s.public.waiting.Take(sameSource, maxWaitingBytes)) // so each prover needs its seat again at once
		run := c.Run(log, log.Checkpoint(), 0, 20)
		var provers sync.WaitGroup
		defer provers.Wait()
		early := codec.Encode(run[1:]) // its refusal takes a round too
		provers.Go(func() { s.postAs(t, remote.Vouch(c.ID, statement.Local(c.Key(3)), early), bytes.NewReader(early)) })
		synctest.Wait()
		for i := range run {
			good := codec.Encode(run[i : i+1])
			for prover := range 3 {
				provers.Go(func() {
					if code := s.postAs(t, remote.Vouch(c.ID, statement.Local(c.Key(prover)), good), bytes.NewReader(good)); code != http.StatusOK {
						t.Errorf("a proof of block %d got %d", i+1, code)
					}
				})
			}
			time.Sleep(roundAmongMembers / 6)
			if synctest.Wait(); s.latest.Load().Log().Checkpoint() != run[i].Header {
				t.Fatalf("block %d still waits", i+1)
			}
		}
	})
}
