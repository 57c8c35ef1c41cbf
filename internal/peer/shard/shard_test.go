package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/internal/base/codec"
)

func randomBody(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	return body
}

func pick(rng *rand.Rand, shards []Shard, n int) []*Shard {
	picked := make([]*Shard, n)
	for i, index := range rng.Perm(len(shards))[:n] {
		picked[i] = &shards[index]
	}
	return picked
}

func TestAnyHalfRebuildsTheBodyAtEveryCount(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for count := 1; count <= MaxCount; count++ {
		for _, size := range []int{1, 161, 1 + rng.IntN(40_000)} {
			body := randomBody(size)
			l, shards := Split(body, count)
			for i := range shards {
				if err := l.Check(&shards[i]); err != nil {
					t.Fatal(err)
				}
			}
			for _, n := range []int{l.Needed(), count} {
				if got, err := Join(l, pick(rng, shards, n)); err != nil || !bytes.Equal(got, body) {
					t.Fatalf("%d bytes from %d of %d shards: wrong body, error %v", size, n, count, err)
				}
			}
			if _, err := Join(l, pick(rng, shards, l.Needed()-1)); err == nil {
				t.Fatalf("joined %d of %d shards", l.Needed()-1, count)
			}
		}
	}
}

func TestJoinOfALargeBodyLeavesTheShardsAlone(t *testing.T) {
	body := randomBody(1_000_003)
	l, shards := Split(body, 7)
	got, err := Join(l, []*Shard{&shards[6], &shards[5], &shards[4], &shards[1]})
	if err != nil || !bytes.Equal(got, body) {
		t.Fatalf("wrong body, error %v", err)
	}
	clear(got)
	for i := range shards {
		if err := l.Check(&shards[i]); err != nil {
			t.Error(err)
		}
	}
}

func TestRepeatedShardsCountOnce(t *testing.T) {
	l, shards := Split(randomBody(1000), 4)
	if _, err := Join(l, []*Shard{&shards[3], &shards[3]}); err == nil {
		t.Fatal("one shard, twice, made a body")
	}
}

func TestCheckRefusesChanges(t *testing.T) {
	changes := map[string]func(*Layout, *Shard){
		"flipped bit":     func(_ *Layout, s *Shard) { s.Data[5] ^= 1 },
		"short data":      func(_ *Layout, s *Shard) { s.Data = s.Data[1:] },
		"other index":     func(_ *Layout, s *Shard) { s.Index++ },
		"index past end":  func(_ *Layout, s *Shard) { s.Index += 16 },
		"short path":      func(_ *Layout, s *Shard) { s.Path = s.Path[1:] },
		"wrong path":      func(_ *Layout, s *Shard) { slices.Reverse(s.Path) },
		"other root":      func(l *Layout, _ *Shard) { l.Root[0] ^= 1 },
		"zero layout":     func(l *Layout, _ *Shard) { *l = Layout{} },
		"too many shards": func(l *Layout, _ *Shard) { l.Count = 1<<32 - 1 },
		"huge body":       func(l *Layout, _ *Shard) { l.Size = 1<<32 - 1 },
	}
	for name, change := range changes {
		l, shards := Split(randomBody(5000), 10)
		change(&l, &shards[3])
		if l.Check(&shards[3]) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzShards(f *testing.F) {
	type input struct {
		Layout Layout
		Shards []*Shard
	}
	for _, count := range []int{1, 2, 5} {
		l, shards := Split(randomBody(100), count)
		f.Add(codec.Encode(input{l, pick(rand.New(rand.NewPCG(1, 2)), shards, l.Needed())}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var in input
		if codec.Decode(data, &in) != nil {
			return
		}
		for _, s := range in.Shards {
			_ = in.Layout.Check(s)
		}
		if body, err := Join(in.Layout, in.Shards); err == nil && len(body) != int(in.Layout.Size) {
			t.Fatalf("joined %d bytes for a layout of %d", len(body), in.Layout.Size)
		}
	})
}

func BenchmarkShards(b *testing.B) {
	for _, size := range []int{20_000, 480_000, 4_800_000} {
		for _, count := range []int{16, 64, 150} {
			body := randomBody(size)
			b.Run(fmt.Sprintf("Split/%dKB/%d", size/1000, count), func(b *testing.B) {
				for b.Loop() {
					Split(body, count)
				}
			})
			l, shards := Split(body, count)
			b.Run(fmt.Sprintf("Join/%dKB/%d", size/1000, count), func(b *testing.B) {
				rng := rand.New(rand.NewPCG(1, 2))
				for b.Loop() {
					if _, err := Join(l, pick(rng, shards, l.Needed())); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

// Nodes of different versions must cut a body alike, whatever the library's defaults become.
func TestTheCodeDoesNotChange(t *testing.T) {
	const want = "5a6f1332b1fa64d8e3723249a4be09a8949fb7aba72bdc75bcdd4c9c2b201cb8"
	if l, _ := Split(randomBody(5000), 10); l.Root.String() != want {
		t.Fatalf("root is %s, want %s", l.Root, want)
	}
}
