package blocklog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
)

func TestOnlySavedCommitsAreServedAndAllRecordsOutliveAPowerCut(t *testing.T) {
	made, known := chainstatetest.New(4)
	dir, queue := disk.NewMemory(), jobstest.New()
	now := chain.Time(50_000)
	cfg := Config{Dir: dir, SegmentBytes: 1 << 20, Jobs: queue.Runner, Chain: known, Now: func() chain.Time { return now }}
	log := New(cfg)
	must.Do(log.Open(nil))
	commit := func(height int) Record { return Record{Header: made.Blocks[height], Step: chain.Precommit} }
	log.Keep(commit(1), commit(2), Record{Header: made.Blocks[3]})
	now = 5_000
	log.SaveAside(&Record{Header: made.Blocks[4], Step: chain.Prevote})
	if _, count := log.Commits(1, 9); count > 0 {
		t.Error("it serves a commit before that is saved")
	}
	queue.Drain()
	read, _ := log.Commits(1, 9)
	if certs := must.Get(read()); len(certs) != 2 || certs[1].Header != made.Blocks[2] {
		t.Errorf("it serves %v", certs)
	}
	if _, kept := known.Block(4); kept {
		t.Error("a prevote quorum has joined the chain")
	}
	var found []chain.Header
	cfg.Dir = dir.Crash(rand.New(rand.NewPCG(1, 1)))
	log = New(cfg)
	must.Do(log.Open(func(_ reclog.Ref, record *Record) { found = append(found, record.Header) }))
	if !slices.Equal(found, made.Blocks[1:]) || log.Latest() != 50_000 {
		t.Errorf("a restart finds %d records, saved by %d", len(found), log.Latest())
	}
}
