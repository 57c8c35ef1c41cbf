package load

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// scatteredRecord spreads payments over batches as uneven links would: each lands in its second's batch or the next.
func scatteredRecord(seconds int) *Record {
	r := &Record{Plan: Plan{Wallets: 9, Phases: []Phase{{Rate: 30_000, For: time.Duration(seconds) * time.Second}}},
		Start: time.Unix(1_800_000_000, 0).UTC(), Batches: make([]Batch, seconds+2)}
	r.Sent = r.Plan.Len()
	for i := range r.Sent {
		due, _ := r.Plan.Due(i)
		if batch := &r.Batches[(due+rand.N(300*time.Millisecond))/time.Second]; r.Plan.Overdraft(i) {
			batch.Failed = append(batch.Failed, uint32(i))
		} else {
			batch.Paid = append(batch.Paid, uint32(i))
		}
	}
	return r
}

func TestARecordIsSmallAndComesBackWhole(t *testing.T) {
	record, path := scatteredRecord(10), filepath.Join(t.TempDir(), "load.rec")
	if err := record.Save(path); err != nil {
		t.Fatal(err)
	}
	if got, err := Open(path); err != nil || !reflect.DeepEqual(got, record) {
		t.Fatalf("the record changed: %v", err)
	}
	packed, _ := os.ReadFile(path)
	if len(packed) > record.Sent/4 {
		t.Errorf("%d payments take %d bytes, over two bits each", record.Sent, len(packed))
	}
	for name, damaged := range map[string][]byte{"empty": nil, "cut": packed[:len(packed)-3],
		"flipped": slices.Concat(packed[:500], []byte{^packed[500]}, packed[501:])} {
		if err := unpack(damaged, recordFormat, &Record{}); err == nil {
			t.Errorf("a %s file opened", name)
		}
	}
	if err := unpack(packed, "kestrel/load-record/v2", &Record{}); err == nil {
		t.Error("the format went unchecked")
	}
	record.Sent--
	if err := record.validate(); err == nil || !strings.Contains(err.Error(), "never sent") {
		t.Errorf("a number past the end gave %v", err)
	}
}

func TestUsageIsReadFromMetrics(t *testing.T) {
	got := parseUsage(`# HELP process_cpu_seconds_total 9
kestrel_process_cpu_seconds_total 1.5
process_resident_memory_bytes 2e+06 1800000000
kestrel_peer_sent_bytes_total{kind="a b"} 10
kestrel_peer_sent_bytes_total{kind="vote"} 5
kestrel_peer_received_bytes_total 99
`)
	if want := (Usage{CPUSeconds: 1.5, RSSBytes: 2e6, SentBytes: 15}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add([]byte("AQEBAg=="))
	f.Add([]byte(": hello\r\nid: 1\r\nevent: block\r\ndata: {}\r\n\r\n"))
	f.Add([]byte("sent_bytes_total{a=\"}\"} 1\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var numbers Numbers
		if numbers.UnmarshalText(data) == nil && !slices.IsSorted(numbers) {
			t.Errorf("%v are not sorted", numbers)
		}
		parseUsage(string(data))
		_ = unpack(data, recordFormat, &Record{})
		if api.ReadEvents(bytes.NewReader(data), func(string, []byte) error { return nil }) == nil {
			t.Error("a stream that ends must be an error")
		}
	})
}

func TestAWalkerTakesNoDiscardedBlockFromTheTranscript(t *testing.T) {
	transcript := &Transcript{Blocks: map[chain.Height]api.Block{}}
	for _, at := range [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {0, 4}} {
		var block api.Block
		block.Fork, block.Height = chain.Fork(at[0]), chain.Height(at[1])
		transcript.addBlock(&block)
	}
	kept := (&Client{}).Walker(nil, &Record{Transcript: transcript}).transcript.Blocks
	if len(kept) != 2 || kept[2].Fork != 1 {
		t.Fatalf("kept %v", kept)
	}
}
