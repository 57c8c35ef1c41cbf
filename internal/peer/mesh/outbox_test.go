package mesh

import (
	"bytes"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/wire"
)

func batchNumber(seq uint64) *wire.Message {
	return &wire.Message{Batch: &chain.Batch{Header: chain.BatchHeader{Seq: seq, Count: 1}, Body: make([]byte, chain.EntrySize)}}
}

func TestAnAnswerThatIsStillQueuedIsNotSentTwice(t *testing.T) {
	a, b := linkedPair(t)
	piece := &wire.Message{Piece: &store.SnapshotPiece{Height: 4}}
	a.Hold()
	for range 3 {
		a.Send(b.key(), batchNumber(1))
		a.Send(b.key(), piece)
	}
	a.Send(b.key(), batchNumber(2))
	a.Release()
	if first, second, third := b.expect(Received, a), b.expect(Received, a), b.expect(Received, a); first.Batch.Header.Seq != 1 ||
		second.Piece == nil || third.Batch == nil || third.Batch.Header.Seq != 2 {
		t.Fatalf("got %+v, %+v and %+v", first, second, third)
	}
	a.Send(b.key(), batchNumber(2))
	b.expect(Received, a)
}

func TestBlocksDataCannotStarveCatchingUp(t *testing.T) {
	const ahead = 100
	a, b := linkedPair(t)
	a.Hold()
	for range ahead {
		a.Send(b.key(), &wire.Message{Pulled: [][]byte{make([]byte, writeSize)}})
	}
	a.Send(b.key(), batchNumber(1))
	a.Release()
	passed := 0
	for b.expect(Received, a).Batch == nil {
		passed++
	}
	if passed > ahead/2 {
		t.Errorf("the batch waited for %d messages", passed)
	}
}

func TestOnceAnOfferHasMissedItsTurnALinkTakesOnlyTheStartOfEach(t *testing.T) {
	t.Parallel()
	a, b := linkedPair(t)
	offer := func(number byte) *wire.Message {
		return &wire.Message{Payments: bytes.Repeat([]byte{number}, 2*recordSize)}
	}
	// send returns the offers that arrive ahead of a hand-over, which shares their stream.
	send := func(pause time.Duration, numbers ...byte) (arrived []byte) {
		a.Hold()
		for _, number := range numbers {
			a.Send(b.key(), offer(number))
		}
		a.Send(b.key(), &wire.Message{Handed: []byte{1}})
		time.Sleep(pause)
		a.Release()
		for m := b.expect(Received, a); m.Handed == nil; m = b.expect(Received, a) {
			arrived = append(arrived, m.Payments[0])
		}
		return arrived
	}
	prompt, late, after := send(0, 1, 2), send(offer(0).Life()+time.Millisecond, 3, 4), send(0, 5, 6)
	if !bytes.Equal(prompt, []byte{1, 2}) || len(late) > 0 || !bytes.Equal(after, []byte{5}) {
		t.Errorf("the offers %v, %v and %v arrived", prompt, late, after)
	}
}
