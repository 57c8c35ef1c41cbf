package catchup_test

import (
	"log/slog"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/chainstate/chainstatetest"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/peers/peerstest"
)

// A halvingShelf holds one batch, and packs it to half its size.
type halvingShelf struct {
	catchup.Shelf
	whole *chain.Batch
}

func (s halvingShelf) Batch(chain.Hash) (*chain.Batch, error)    { return s.whole, nil }
func (s halvingShelf) ShortestBody(b *chain.Batch, _ int) []byte { return b.Body[:len(b.Body)/2] }

func TestABatchIsSentOnceStoredAndPackedOnlyOnRequest(t *testing.T) {
	made, known := chainstatetest.New(1)
	net, queue := peerstest.New(1, 1), jobstest.New()
	whole := &chain.Batch{Header: made.Batches[1], Body: make([]byte, 10)}
	var sizes []int
	var refused []uint64
	server := catchup.NewServer(catchup.ServerConfig{
		Clock: net.Clock, Jobs: queue.Runner, Peers: net.Table, Chain: known, Store: halvingShelf{whole: whole}, Log: slog.New(slog.DiscardHandler),
		Send: func(_ chain.Key, m *wire.Message) {
			if m.Refused != nil {
				refused = append(refused, m.Refused.From)
			} else {
				sizes = append(sizes, len(m.Batch.Body))
			}
		},
	})
	ask := func(accounts uint64) {
		server.Batch(net.Get(peerstest.Key(1)), wire.Want{Kind: wire.WantBatch, ID: whole.Header.ID(), From: 1, Count: accounts})
		queue.Drain()
	}
	ask(0)
	server.Batch(net.Get(peerstest.Key(1)), wire.Want{Kind: wire.WantBatch, ID: chain.Hash{1}})
	if len(sizes) > 0 || !slices.Equal(refused, []uint64{0}) {
		t.Fatalf("it sent a batch that it had not stored, or refused those numbered %v and not just the one that it has passed", refused)
	}
	known.Store(whole.Header)
	server.Stored(whole)
	server.Stored(whole)
	ask(0)
	ask(7)
	if !slices.Equal(sizes, []int{10, 10, 5}) {
		t.Errorf("it sent bodies of %v bytes", sizes)
	}
}

func TestAPeersOrphansAreReadInLineAndManyToAJob(t *testing.T) {
	_, known := chainstatetest.New(1)
	net, queue := peerstest.New(1, 1), jobstest.New()
	var sent []uint64
	refused, jobs := 0, 0
	server := catchup.NewServer(catchup.ServerConfig{
		Clock: net.Clock, Jobs: queue.Runner, Peers: net.Table, Chain: known, Log: slog.New(slog.DiscardHandler),
		Send: func(_ chain.Key, m *wire.Message) {
			if m.Refused != nil {
				refused++
			} else {
				sent = append(sent, m.Batch.Header.Seq)
			}
		},
	})
	ask := func(seq uint64) {
		whole := &chain.Batch{Header: chain.BatchHeader{Seq: seq}, Body: make([]byte, 10*chain.EntrySize)}
		server.Orphan(net.Get(peerstest.Key(1)), wire.Want{Kind: wire.WantOrphan, ID: whole.Header.ID()}, whole)
	}
	for seq := range uint64(peers.MostOrphansOwed + 3) {
		ask(seq)
		ask(0)
	}
	for ; queue.Len() > 0; jobs++ {
		queue.Next()
	}
	if len(sent) != peers.MostOrphansOwed || !slices.IsSorted(sent) || refused != 3 || jobs != 2 {
		t.Errorf("it sent %d in %d jobs, and refused %d", len(sent), jobs, refused)
	}
}
