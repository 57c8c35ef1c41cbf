package load

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wholefile"
)

// A Transcript is the chain as a load saw it pass, in five bytes a payment. At a high rate
// the nodes prune the chain within a minute, so the check could not read it from them afterwards.
type Transcript struct {
	// Start names the load.
	Start time.Time
	// Nonces are the wallets' when the load began, or empty if none had paid.
	Nonces []uint64
	// Blocks has the block of the highest fork at each height.
	Blocks  map[chain.Height]api.Block
	Batches map[chain.Hash]*Outline
	// Whole has the first batches with transactions.
	Whole map[chain.Hash]*chain.Batch
}

// An Outline names the payments of a batch that holds none but the load's, of any part.
type Outline struct {
	Parent chain.Hash
	// Head has the entries that begin a replay's batch, which come before those.
	Head    []byte
	Numbers []uint32
	// Marks has each payment's part doubled, plus 1 if it paid.
	Marks []byte
	// Sum is the hash of the node's listing, and so covers every payment's ID.
	Sum chain.Hash
}

// outline returns nil for a batch with a payment that this load did not make.
func (r *Record) outline(listing api.Listing, head []byte) *Outline {
	first := len(head) / chain.EntrySize
	o := &Outline{listing.Parent(), head, make([]uint32, listing.Len()-first), make([]byte, listing.Len()-first), sha256.Sum256(listing)}
	for i := range o.Numbers {
		line := listing.Line(first + i)
		part, number, ours := r.identify(line.Reference())
		if !ours {
			return nil
		}
		if o.Numbers[i], o.Marks[i] = number, byte(2*part); line.Paid() {
			o.Marks[i]++
		}
	}
	return o
}

func (t *Transcript) addBlock(b *api.Block) {
	if other, known := t.Blocks[b.Height]; !known || other.Fork < b.Fork {
		t.Blocks[b.Height] = *b
	}
}

// standing leaves out the discarded blocks at heights that a later fork had not reached when the load ended.
func (t *Transcript) standing() map[chain.Height]api.Block {
	blocks := map[chain.Height]api.Block{}
	var fork chain.Fork
	for _, height := range slices.Sorted(maps.Keys(t.Blocks)) {
		if b := t.Blocks[height]; b.Fork >= fork {
			blocks[height], fork = b, b.Fork
		}
	}
	return blocks
}

const (
	// A whole listing is read a little late, when it no longer competes with those that stop the clocks.
	transcribeAfter = 250 * time.Millisecond
	transcribeTries = 8
)

// transcribe outlines a batch. If listing is nil it reads one, and if no node gives it the check will ask again.
func (r *run) transcribe(ctx context.Context, batch chain.Hash, listing api.Listing) {
	for try := 0; listing == nil; try++ {
		if try == transcribeTries || !pause(ctx, transcribeAfter+rand.N(transcribeAfter)) {
			return
		}
		listing, _ = r.client.listing(ctx, r.roster.urls[r.roster.pickEvenly()], batch, "")
	}
	if outline := r.record.outline(listing, r.replayHead(ctx, batch, listing)); outline != nil {
		r.with(func() { r.record.Transcript.Batches[batch] = outline })
	} else if r.Plan.Transactions > 0 {
		r.keepWhole(ctx, batch, listing.Len())
	}
}

// replayHead returns the entries that begin a batch if it is a replay's. They share one reference, which is none of the load's.
func (r *run) replayHead(ctx context.Context, batch chain.Hash, listing api.Listing) []byte {
	if listing.Len() < chain.ReplayEntries {
		return nil
	}
	first, last := listing.Line(0), listing.Line(chain.ReplayEntries-1)
	if first.Paid() || first.Reference() != last.Reference() || FromLoad(first.Reference()) {
		return nil
	}
	for range transcribeTries {
		if head, err := r.client.bodyStart(ctx, r.roster.urls[r.roster.pickEvenly()], batch, chain.ReplayEntries); err == nil {
			if _, err := chain.ReadReplay(head); err != nil {
				return nil
			}
			return head
		}
	}
	return nil
}

// finishTranscript waits for all the batches so far, since a replay needs those without this part's payments too.
func (r *run) finishTranscript() {
	var begun []chan struct{}
	r.with(func() { begun = r.transcribing })
	for _, done := range begun {
		<-done
	}
}

// TranscriptSuffix makes the name of a record's transcript from the record's.
const TranscriptSuffix = ".chain"

// save writes the whole batches one at a time, since an encoder would hold them all twice more.
func (t *Transcript) save(path string) error {
	return wholefile.Write(path, 0o644, func(w io.Writer) error {
		encoder, rest := gob.NewEncoder(w), *t
		rest.Whole = nil
		err := cmp.Or(encoder.Encode(&rest), encoder.Encode(len(t.Whole)))
		for id, batch := range t.Whole {
			err = cmp.Or(err, encoder.Encode(savedBatch{id, batch}))
		}
		return err
	})
}

type savedBatch struct {
	ID    chain.Hash
	Batch *chain.Batch
}

func readTranscript(r io.Reader) (*Transcript, error) {
	decoder, t, whole := gob.NewDecoder(bufio.NewReader(r)), &Transcript{Whole: map[chain.Hash]*chain.Batch{}}, 0
	err := cmp.Or(decoder.Decode(t), decoder.Decode(&whole))
	for ; err == nil && whole > 0; whole-- {
		var saved savedBatch
		err = decoder.Decode(&saved)
		t.Whole[saved.ID] = saved.Batch
	}
	return t, err
}

// OpenTranscript reads the transcript that was saved beside a record.
func (r *Record) OpenTranscript(recordPath string) error {
	file, err := os.Open(recordPath + TranscriptSuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	t, err := readTranscript(file)
	if err != nil {
		return fmt.Errorf("%s is not a whole transcript: %w", file.Name(), err)
	}
	if !t.Start.Equal(r.Start) || (len(t.Nonces) != 0 && len(t.Nonces) != r.Plan.Wallets) {
		return fmt.Errorf("%s is the transcript of another load", file.Name())
	}
	r.Transcript = t
	return nil
}
