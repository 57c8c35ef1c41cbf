package trie

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func randomRecords(dice *rand.Rand, count int) []Record {
	records := make([]Record, count)
	for i := range records {
		for k := range records[i].Key {
			records[i].Key[k] = byte(dice.IntN(1 + 16*k))
		}
		records[i].Value = make([]byte, 1+dice.IntN(1<<dice.IntN(12)))
	}
	slices.SortFunc(records, func(a, b Record) int { return a.Key.Compare(b.Key) })
	return records
}

func TestAPageShowsJustTheRecordsOfItsSpan(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	for _, count := range []int{1, 2, 50, 15_000} {
		records := randomRecords(dice, count)
		whole := (*Trie)(nil).With(records)
		for range 20 {
			ends := randomRecords(dice, 2)
			if dice.IntN(2) == 0 {
				ends[0] = records[dice.IntN(count)]
			}
			from, to := ends[0].Key, slices.MaxFunc([]Key{ends[0].Key, ends[1].Key}, Key.Compare)
			span, err := whole.Page(from, to).Verify(whole.Sum())
			if err != nil {
				t.Fatal(err)
			}
			want := slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return r.Key.Compare(span.First) < 0 || r.Key.Compare(span.Last) > 0 })
			bytes := build(want).Sum().Bytes
			if len(span.Records) != len(want) || span.First.Compare(from) > 0 || (span.Last.Compare(to) < 0 && bytes < PageBytes) || bytes > PageBytes+maxRecord {
				t.Fatalf("of %d, a page has %d records for %d, in %d bytes", count, len(span.Records), len(want), bytes)
			}
		}
	}
}

func TestAPageCannotHideRecords(t *testing.T) {
	records := randomRecords(rand.New(rand.NewPCG(2, 0)), 2000)
	whole := (*Trie)(nil).With(records)
	page := whole.Page(records[100].Key, records[1900].Key)
	if _, err := (Page{}).Verify(whole.Sum()); err == nil || len(page) < 3 {
		t.Fatalf("an empty page passes, or the true one has only %d parts", len(page))
	}
	for i := 1; i < len(page)-1; i++ {
		if _, err := slices.Delete(slices.Clone(page), i, i+1).Verify(whole.Sum()); err == nil {
			t.Errorf("it passes without part %d of %d", i, len(page))
		}
	}
}
