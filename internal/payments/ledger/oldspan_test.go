package ledger

import (
	"bytes"
	"encoding/json"
	"io"
	"math/rand/v2"
	"reflect"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

type countingReader struct {
	*bytes.Reader
	bytes int
}

func (r *countingReader) ReadAt(buf []byte, at int64) (int, error) {
	r.bytes += len(buf)
	return r.Reader.ReadAt(buf, at)
}

func randomSpan(rng *rand.Rand, count int) PassedSpan {
	records := make([]chain.PackedRecord, count)
	for i := range records {
		records[i] = chain.PackKey(rng.Uint32N(50), chain.OrderKey{Series: rng.Uint32N(1 << 20), Number: 1 + rng.Uint64N(1<<48)})
	}
	sortRecords(records, make([]chain.PackedRecord, count))
	s := newSpan(chain.Span{Count: uint64(count)}, records)
	return PassedSpan{OldSpan{Span: s.Span, Top: s.top()}, s}
}

func TestAStoredSpanProvesWhatItDidInMemory(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 6))
	for _, count := range []int{1, 16, 17, 600, subtreeRecords, subtreeRecords + 1, 5*subtreeRecords - 3, 1 << 16} {
		passed := randomSpan(rng, count)
		body := passed.AppendBody(nil)
		if int64(len(body)) != passed.BodyBytes() {
			t.Fatalf("the body of %d records has %d bytes", count, len(body))
		}
		for try := range 60 {
			// The records at the ends of subtrees have their neighbours in another.
			record := passed.span.records[min(max(rng.IntN(count)&^(subtreeRecords-1)+try%4-2, 0), count-1)]
			account, ranges := uint32(record.High>>32), record.Unpack(0).Key.Ranges()
			if try%10 == 0 {
				account, ranges = rng.Uint32N(52), []chain.OrderRange{chain.AllOrders}
			}
			reader := &countingReader{Reader: bytes.NewReader(body)}
			want, _ := proveSpan(passed.Span, passed.span, account, ranges, maxProofLeaves)
			got, err := (&storedSpan{OldSpan: &passed.OldSpan, body: reader}).prove(account, ranges, maxProofLeaves)
			if err != nil || !reflect.DeepEqual(got, want) || reader.bytes > 5*subtreeRecords*chain.RecordSize {
				t.Fatalf("of %d records it proves others, or reads %d bytes: %v", count, reader.bytes, err)
			}
		}
	}
}

// BenchmarkProveOldOrder reads full spans of the default table from memory, and so times all but the disk.
func BenchmarkProveOldOrder(b *testing.B) {
	passed := randomSpan(rand.New(rand.NewPCG(1, 7)), chain.DefaultOrderTable/spansPerTable)
	var body io.ReaderAt = bytes.NewReader(passed.AppendBody(nil))
	var proof chain.SpanProof
	for b.Loop() {
		proof = must.Get((&storedSpan{OldSpan: &passed.OldSpan, body: body}).prove(20, chain.Order{ID: "7"}.Key().Ranges(), maxProofLeaves))
	}
	b.ReportMetric(float64(len(must.Get(json.Marshal(proof)))), "bytes/span")
}
