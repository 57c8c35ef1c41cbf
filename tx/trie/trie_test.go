package trie

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

// randomKey makes keys that share prefixes of many lengths.
func randomKey(r *rand.Rand) (key Key) {
	for _, at := range []int{0, 3, 4, 9, KeySize - 1} {
		key[at] = byte(r.IntN(4)) << r.IntN(2)
	}
	return key
}

func sorted(all map[Key][]byte) (records []Record) {
	for _, key := range slices.SortedFunc(maps.Keys(all), Key.Compare) {
		records = append(records, Record{key, all[key]})
	}
	return records
}

func same(a, b []Record) bool {
	return slices.EqualFunc(a, b, func(a, b Record) bool { return a.Key == b.Key && bytes.Equal(a.Value, b.Value) })
}

// stories calls check after each of some random rounds of edits, which first fill a trie and then empty it.
func stories(check func(r *rand.Rand, trie *Trie, want []Record)) {
	for seed := range uint64(4) {
		r, all := rand.New(rand.NewPCG(seed, 0)), map[Key][]byte{}
		var trie *Trie
		for round := 0; round < 12 || len(all) > 0; round++ {
			edits := map[Key][]byte{}
			for range r.IntN(1 << r.IntN(9)) {
				edits[randomKey(r)] = bytes.Repeat([]byte{byte(round)}, []int{0, 1, 17, 17, 17, 130, 17 + MaxValue/40*r.IntN(2), max(17, MaxValue-r.IntN(20)*MaxValue)}[r.IntN(8)])
			}
			if round >= 12 {
				clear(edits)
				for _, old := range sorted(all) {
					if r.IntN(2) == 0 {
						edits[old.Key] = nil
					}
				}
			}
			before, had := trie, trie.Append(nil)
			trie = trie.With(sorted(edits))
			if !bytes.Equal(before.Append(nil), had) {
				panic("an edit changed the trie before it")
			}
			maps.Copy(all, edits)
			maps.DeleteFunc(all, func(_ Key, value []byte) bool { return len(value) == 0 })
			check(r, trie, sorted(all))
		}
	}
}

func TestATrieDependsOnlyOnItsRecords(t *testing.T) {
	stories(func(r *rand.Rand, trie *Trie, want []Record) {
		if !same(slices.Collect(trie.Under(nil)), want) || build(want).Sum() != trie.Sum() || must.Get(Decode(trie.Append(nil))).Sum() != trie.Sum() {
			t.Fatalf("a trie of %d records differs from one that was built at once", len(want))
		}
		for _, record := range want {
			if !bytes.Equal(trie.Get(record.Key), record.Value) {
				t.Fatalf("%x has another value", record.Key)
			}
		}
		if trie.Get(Key{0xff}) != nil || trie.Sum().Root().IsZero() != (len(want) == 0) {
			t.Fatal("it has what it was never given")
		}
	})
}

func TestAProofShowsAllThatAPrefixHasOrFails(t *testing.T) {
	refused := 0
	stories(func(r *rand.Rand, trie *Trie, all []Record) {
		for range 6 {
			key, other := randomKey(r), randomKey(r)
			prefix := key[:r.IntN(KeySize+1)]
			want := slices.DeleteFunc(slices.Clone(all), func(r Record) bool { return !bytes.HasPrefix(r.Key[:], prefix) })
			honest := must.Get(trie.Prove(prefix))
			if part, err := honest.Verify(trie.Sum()); err != nil || !same(slices.Collect(part.Under(prefix)), want) {
				t.Fatalf("the proof for %x shows other records: %v", prefix, err)
			}
			var padded Key
			copy(padded[:], prefix)
			lies := []Proof{must.Get(trie.Prove(key[:])), must.Get(trie.Prove(padded[:])), must.Get(trie.Prove(other[:])), {}, {Path: honest.Path}}
			if _, rest := cut(honest.Records); len(rest) > 0 {
				lies = append(lies, Proof{Records: rest, Path: honest.Path})
			}
			for _, lie := range lies {
				lie.Prefix = prefix
				if part, err := lie.Verify(trie.Sum()); err != nil {
					refused++
				} else if !same(slices.Collect(part.Under(prefix)), want) {
					t.Fatalf("a false proof for %x passed", prefix)
				}
			}
		}
	})
	if refused == 0 {
		t.Error("no proof was false")
	}
}

func TestChunksJoinToTheTrieAndOnlyOneCutPasses(t *testing.T) {
	const size = 5000
	stories(func(_ *rand.Rand, trie *Trie, _ []Record) {
		outline, chunks := trie.Cut(size)
		var encoded []byte
		for i, chunk := range chunks {
			if outline.Start(i) != uint64(len(encoded)) || outline.Chunks()[i] != chunk.Sum() || trie.At(outline.Start(i), size) != chunk {
				t.Fatalf("chunk %d is elsewhere", i)
			}
			encoded, chunks[i] = chunk.Append(encoded), must.Get(Decode(chunk.Append(nil)))
		}
		if outline.Check(size) != nil || outline.Sum() != trie.Sum() || outline.Join(chunks).Sum() != trie.Sum() || outline.Start(len(chunks)) != uint64(len(encoded)) {
			t.Fatal("the chunks are not the trie")
		}
		for _, otherSize := range []uint64{0, 2 * size} {
			if other, its := trie.Cut(otherSize); (other.Check(size) == nil) != (len(its) == len(chunks)) {
				t.Fatalf("a cut into %d chunks passes for one into %d", len(its), len(chunks))
			}
		}
	})
}

func FuzzDecode(f *testing.F) {
	trie := build([]Record{{Key{1}, make([]byte, MaxValue)}, {Key{2}, make([]byte, 200)}})
	outline, _ := trie.Cut(0)
	f.Add(trie.Append(nil))
	f.Add(outline.form)
	f.Fuzz(func(t *testing.T, data []byte) {
		if trie, err := Decode(data); err == nil && !bytes.Equal(trie.Append(nil), data) {
			t.Error("the records have two spellings")
		}
		if o := new(Outline); o.UnmarshalBinary(data) == nil && o.Start(len(o.Chunks())-1)+o.Chunks()[len(o.Chunks())-1].Bytes != o.Sum().Bytes {
			t.Error("the chunks don't add up")
		}
	})
}

// BenchmarkAdd adds lasting records, a thousand at a time, to a trie of a million.
func BenchmarkAdd(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 0))
	heap := func() (stats runtime.MemStats) { runtime.GC(); runtime.ReadMemStats(&stats); return stats }
	before := heap().HeapAlloc
	trie, edits := build(someOrders(r, 1e6)), someOrders(r, 1000)
	used := heap().HeapAlloc - before
	for b.Loop() {
		trie.With(edits)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(1000*b.N), "ns/record")
	b.ReportMetric(float64(used)/1e6, "held-B/record")
}

// BenchmarkGet looks for records that a trie of a million lacks, as each new lasting order does.
func BenchmarkGet(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 0))
	trie, keys := build(someOrders(r, 1e6)), make([]Key, 64)
	for b.Loop() {
		for i := range keys {
			keys[i] = orderKey(r)
		}
		trie.Warm(keys)
		for _, key := range keys {
			trie.Get(key)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(len(keys)*b.N), "ns/record")
}

func orderKey(r *rand.Rand) Key {
	key := Key{3: byte(r.IntN(100))}
	binary.BigEndian.PutUint64(key[7:], r.Uint64())
	return key
}

func someOrders(r *rand.Rand, n int) []Record {
	records := map[Key][]byte{}
	for range n {
		records[orderKey(r)] = make([]byte, 17)
	}
	return sorted(records)
}
