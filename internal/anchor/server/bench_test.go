package server_test

import (
	"encoding/json"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/server"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func siteOnDisk(b *testing.B, c *anchortest.Chain) *site {
	return serve(b, c, must.Get(disk.OS(b.TempDir())), func(cfg *server.Config) { cfg.Group.Dir = must.Get(disk.OS(b.TempDir())) })
}

// follow starts readers that each read until the log has length entries. Its
// result waits for them and counts their answers.
func (s *site) follow(readers int, length uint64) (wait func() int64) {
	var answers atomic.Int64
	var wg sync.WaitGroup
	for range readers {
		client := s.reader(chain.Key{})
		wg.Go(func() {
			for from := uint64(0); from < length; answers.Add(1) {
				entries, err := client.Entries(s.Context(), from)
				if err != nil {
					s.Error(err)
					return
				}
				from += uint64(len(entries))
			}
		})
	}
	return func() int64 { wg.Wait(); return answers.Load() }
}

// Each run posts 5,000 registrations, and ends when every reader has them all.
func BenchmarkFlood(b *testing.B) {
	for _, c := range []struct {
		name             string
		senders, readers int
	}{{"arrays", 0, 0}, {"1-sender", 1, 0}, {"32-senders", 32, 0}, {"32-senders-500-readers", 32, 500}, {"1-sender-500-readers", 1, 500}} {
		b.Run(c.name, func(b *testing.B) {
			var answers int64
			for b.Loop() {
				b.StopTimer()
				s := siteOnDisk(b, anchortest.New(4, 8, time.Hour))
				flood := s.flood(5000)
				wait := s.follow(c.readers, 5001)
				b.StartTimer()
				if c.senders == 0 {
					_, err := s.client.RegisterAll(b.Context(), flood, token)
					s.must(err)
				} else {
					s.postEach(flood, c.senders)
				}
				answers += wait()
			}
			b.ReportMetric(float64(answers)/float64(b.N), "answers/op")
		})
	}
}

// Reports how late the last of 500 readers learns of an epoch, while the anchor
// checks the longest proof of 500 validators over and over.
func BenchmarkEpochsDuringTheLongestProof(b *testing.B) {
	c := anchortest.New(500, 500, 500*time.Millisecond)
	log := anchor.NewLog(c.Genesis)
	run := c.Run(log, log.Checkpoint(), 0, anchor.MaxProof)
	run[len(run)-1].Signatures[0][0] ^= 1 // never anchored, so always checked in full
	s := siteOnDisk(b, c)
	go func() {
		for b.Context().Err() == nil {
			_ = s.client.Prove(b.Context(), run)
		}
	}()
	var worst time.Duration
	for b.Loop() {
		status := s.status()
		s.follow(500, status.Entries+1)()
		worst = max(worst, chain.TimeOf(time.Now()).Sub(status.EpochEnds))
	}
	b.ReportMetric(float64(worst.Milliseconds()), "worst-late-ms")
}

func BenchmarkEncodings(b *testing.B) {
	s := serve(b, anchortest.New(150, 150, time.Hour), disk.NewMemory())
	run := s.next(anchor.MaxProof)
	s.postEach(s.flood(1000), 8)
	s.sync()
	compareEncodings(b, "proof", run)
	compareEncodings(b, "entries", s.log.Entries(1, 1000))
}

func compareEncodings[T any](b *testing.B, name string, value T) {
	for _, format := range []struct {
		name   string
		encode func(any) ([]byte, error)
		decode func([]byte, any) error
	}{
		{"json", json.Marshal, json.Unmarshal},
		{"cbor", func(v any) ([]byte, error) { return codec.Encode(v), nil }, codec.Decode},
	} {
		b.Run(name+"/"+format.name, func(b *testing.B) {
			for b.Loop() {
				data, err := format.encode(value)
				if err != nil || format.decode(data, new(T)) != nil {
					b.Fatal("no round trip")
				}
				b.ReportMetric(float64(len(data)), "bytes")
			}
		})
	}
}
