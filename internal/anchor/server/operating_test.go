package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

// Blocks take 10 s, and one voter can't reach the anchor. Were it taken for dead between two proofs, a removal would pass unchecked.
func TestAVoterThatOnlyProofsShowIsUpBetweenSlowBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, time.Hour)
		c.Genesis.BlockInterval = 10 * time.Second
		c.ID = c.Genesis.ChainID()
		r, all := startOn(t, c, disk.NewMemory(), nil), validatorsOf(c, 4)
		r.keepPolling(2*time.Second, all...)
		time.Sleep(time.Minute)
		run := c.Run(all[0].log, c.Genesis.Header(), 0, 1)
		voter := all[0].log.SetAt(0).At(int(run[0].Signers[0])).Key
		must.Get(r.prove(run))
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.Header.Set(remote.TokenHeader, "t")
		for _, want := range []bool{true, true, false} {
			time.Sleep(c.Genesis.BlockInterval + 2*time.Second)
			must.Get(r.prove(run)) // an old proof shows no new vote
			up := false
			for _, v := range must.Get(r.forGrantee(r.getCandidates)(request)).([]remote.Candidate) {
				up = up || (v.Key == voter && v.Up && v.VoteLapses > 0)
			}
			if up != want {
				t.Fatalf("up is %v", up)
			}
		}
	})
}
