package mesh

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/keys"
)

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	t.Parallel()
	a, b := linkedPair(t)
	var sent []*wire.Message
	for size := 0; size < 2*recordSize+100; size += 97 {
		// The smaller share the statuses' stream. Unlike an offer, neither kind goes stale on a slow machine.
		data := &wire.Message{Checked: bytes.Repeat([]byte{byte(size)}, size+1)}
		if size >= recordSize {
			data = &wire.Message{Handed: data.Checked}
		}
		sent = append(sent, numbered(size), data)
	}
	for _, m := range sent {
		a.Send(b.key(), m)
	}
	// Each stream keeps its own order.
	waiting := map[stream][]*wire.Message{}
	for _, m := range sent {
		waiting[m.Priority()] = append(waiting[m.Priority()], m)
	}
	for i := range sent {
		got := b.expect(Received, a)
		next := waiting[got.Priority()]
		if len(next) == 0 || !reflect.DeepEqual(got, next[0]) {
			t.Fatalf("message %d changed", i)
		}
		waiting[got.Priority()] = next[1:]
	}
	from, to := a.Stats(), b.Stats()
	if n := uint64(len(sent)); from.MessagesSent != n || to.MessagesReceived != n || to.BytesReceived < n*recordSize/2 {
		t.Fatalf("counted %+v and %+v", from, to)
	}
}

// choke fills b's share for a, so that b reads no more until it drains.
func choke(a, b *testNode) {
	for i := range shareMessages {
		a.Send(b.key(), numbered(i))
	}
	eventually(a.t, "the reader pause", b.linkTo(a.key()).paused.Load)
}

func TestVoteOvertakesAFullBatchInFlight(t *testing.T) {
	t.Parallel()
	a, b := linkedPair(t)
	choke(a, b)
	batch, before := bulky(a.config.MaxBatch*chain.EntrySize), a.Stats().BytesSent
	a.Send(b.key(), batch)
	eventually(t, "the batch start", func() bool { return a.Stats().BytesSent > before+recordSize })
	a.Send(b.key(), numbered(1000))
	for range shareMessages {
		b.expect(Received, a)
	}
	if b.expect(Received, a).Status == nil {
		t.Fatal("the vote waited for the batch")
	}
	if !reflect.DeepEqual(b.expect(Received, a), batch) {
		t.Fatal("the batch changed")
	}
	if b.arrived == 0 || b.arrived > batch.Weight() {
		t.Errorf("%d bytes of it were reported as they arrived", b.arrived)
	}
}

func TestQueuesAreBoundedAndSendNeverBlocks(t *testing.T) {
	t.Parallel()
	a, b := linkedPair(t)
	choke(a, b)
	piece, payments := bulky(1<<20), &wire.Message{Payments: make([]byte, 1<<20)}
	for range 200 {
		a.Send(b.key(), piece)
		a.Send(b.key(), payments)
	}
	if queued, lost := a.bulkQueued.Load(), a.Stats().Overflowed; queued > int64(queueBytes[bulk]+2<<20) || lost < 300 {
		t.Fatalf("%d bulk bytes queued, %d messages lost", queued, lost)
	}
	b.Close()
	eventually(t, "the queue freed", func() bool { return a.bulkQueued.Load() == 0 })
}

func TestNoisyPeerGetsOnlyItsShare(t *testing.T) {
	t.Parallel()
	noisy, host := linkedPair(t)
	quiet := startNode(t, keys.Generate())
	quiet.want(host)
	host.expect(Up, quiet)
	quiet.expect(Up, host)
	const flood = 5000
	for i := range flood {
		noisy.Send(host.key(), numbered(i))
	}
	eventually(t, "the reader pause", host.linkTo(noisy.key()).paused.Load)
	quiet.Send(host.key(), numbered(0))
	eventually(t, "the quiet peer's message", func() bool {
		host.inbox.mu.Lock()
		defer host.inbox.mu.Unlock()
		return len(host.inbox.senders) == 2
	})
	for range shareMessages {
		host.expect(Received, noisy)
	}
	host.expect(Received, quiet)
	for i := shareMessages; i < flood; i++ {
		if got := host.expect(Received, noisy).Status.Height; got != chain.Height(i) {
			t.Fatalf("got message %d, want %d", got, i)
		}
	}
}

func TestJunkDropsTheLinkAndSaysWhy(t *testing.T) {
	t.Parallel()
	whole := func(message string) []byte {
		frame, _ := appendFrame(nil, urgent, []byte(message))
		return frame
	}
	endless, _ := appendFrame(nil, bulk, make([]byte, 2*recordSize))
	for name, test := range map[string]struct {
		junk []byte
		why  string
	}{
		"unknown flags": {[]byte{0xff, 0xff, 0, 0}, "frame header ffff0000"},
		"long frame":    {[]byte{0, flagLast, 0xff, 0xff}, "frame header 0002ffff"},
		"not CBOR":      {whole("\xff\xff"), "malformed *wire.Message"},
		"wrong type":    {whole("\xa1\x65votes\x07"), "cannot unmarshal"},
		"too long":      {bytes.Repeat(endless, 300), "longer than the limit"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startNode(t, keys.Generate()), startNode(t, keys.Generate(), func(c *Config) { c.MaxBatch = 1 })
			b.want()
			a.want(b)
			a.expect(Up, b)
			b.expect(Up, a)
			_, _ = a.linkTo(b.key()).conn.Write(test.junk) // b may hang up part way
			b.expect(Down, a)
			b.expectLog("level=WARN msg=\"peer link dropped\" peer=" + a.key().String())
			b.expectLog(test.why)
			if b.Stats().Malformed != 1 {
				t.Fatalf("%+v", b.Stats())
			}
		})
	}
}

func TestGuestsCannotHoardUnfinishedMessages(t *testing.T) {
	t.Parallel()
	host := startNode(t, keys.Generate(), guests(2*guestMessages), func(c *Config) { c.MaxBatch = 1 })
	endless, _ := appendFrame(nil, bulk, make([]byte, 2*recordSize))
	begin := func(peer *testNode, frames int) {
		peer.want(host)
		peer.expect(Up, host)
		host.expect(Up, peer)
		if _, err := peer.linkTo(host.key()).conn.Write(bytes.Repeat(endless, frames)); err != nil {
			t.Fatal(err)
		}
	}
	validator, longest := startNode(t, keys.Generate()), host.longest()/recordSize
	host.Connect([]chain.Validator{{Key: validator.key()}})
	begin(validator, longest)
	greediest := startNode(t, keys.Generate())
	begin(greediest, longest-1)
	for range guestMessages {
		begin(startNode(t, keys.Generate()), longest*3/4)
	}
	host.expect(Down, greediest)
	host.expectLog(errHoarding.Error())
}

func TestOversizeMessageIsNotSent(t *testing.T) {
	t.Parallel()
	a, b := linkedPair(t)
	a.Send(b.key(), bulky(a.longest()+100))
	a.expectLog("message too long to send")
	exchange(a, b)
}

func TestWeightFollowsEncodedSize(t *testing.T) {
	certificate := chain.Certificate{Signers: make([]uint16, 334), Signatures: make([]chain.Signature, 334)}
	for i, m := range []*wire.Message{
		bulky(1 << 20),
		{Commits: []chain.Certificate{certificate, certificate}},
		{Valid: &certificate},
		{Report: &wire.Report{Orphans: []chain.Certificate{certificate}}},
		{Proposal: &wire.Proposal{Evidence: &certificate}},
		{Proposal: &wire.Proposal{}, Shard: &shard.Shard{Data: make([]byte, 6000)}},
		{Payments: make([]byte, 5000)},
		{Headers: make([]chain.Header, 500)},
		{BatchHeaders: make([]chain.BatchHeader, 500)},
		{Votes: make([]chain.Vote, 2)},
	} {
		if weight, size := m.Weight(), len(codec.Encode(m)); weight < size*3/4 || weight > 5*size {
			t.Errorf("message %d weighs %d but has %d bytes", i, weight, size)
		}
	}
}

func TestShortMessageCannotClaimMuchMemory(t *testing.T) {
	type hollow struct {
		Signatures []any `json:"signatures"`
	}
	hollows := func(n int) []byte {
		return codec.Encode(map[string][]hollow{"commits": slices.Repeat([]hollow{{make([]any, 8192)}}, n)})
	}
	if _, size, err := decode(hollows(1)); err != nil || size < 8192*len(chain.Signature{}) {
		t.Fatalf("charged %d bytes: %v", size, err)
	}
	if _, _, err := decode(hollows(100)); !errors.Is(err, errMalformed) {
		t.Fatalf("got %v", err)
	}
	certificate := chain.Certificate{Signers: make([]uint16, 500), Signatures: make([]chain.Signature, 500)}
	honest := &wire.Message{Commits: slices.Repeat([]chain.Certificate{certificate}, 120), Batch: bulky(4 << 20).Batch}
	if _, _, err := decode(codec.Encode(honest)); err != nil {
		t.Fatal(err)
	}
	if got := countValues(codec.Encode([]any{1 << 40, "text", make([]byte, 70_000), map[int]float64{-1: 0.1}})); got != 7 {
		t.Fatalf("counted %d values", got)
	}
}

func TestFramesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := &link{mesh: &Mesh{}}
		l.mesh.maxMessage.Store(1 << 20)
		var sent, got [streams][][]byte
		for i, size := range rapid.SliceOf(rapid.IntRange(1, 3*recordSize)).Draw(t, "sizes") {
			s := stream(size) % streams
			message := append([]byte{byte(s)}, bytes.Repeat([]byte{byte(i)}, size/2)...)
			sent[s] = append(sent[s], message)
			l.enqueue(&parcel{stream: s, encoded: message})
		}
		var onWire bytes.Buffer
		var unsent [streams][]byte
		for idle := urgent; idle < streams; {
			// Turns in any order, as if messages were queued at any time.
			s := idle
			if idle == 0 && rapid.Bool().Draw(t, "bulk first") {
				onWire.Write(l.fill(nil, bulk, &unsent[bulk]))
			}
			if n, _ := onWire.Write(l.fill(nil, s, &unsent[s])); n == 0 {
				idle++
			}
		}
		frames := assembler{from: &onWire, limit: func() int { return 1 << 20 }}
		for onWire.Len() > 0 {
			if err := frames.next(func(m []byte) error { got[m[0]] = append(got[m[0]], bytes.Clone(m)); return nil }); err != nil {
				t.Fatal(err)
			}
		}
		if !reflect.DeepEqual(sent, got) {
			t.Fatal("messages changed")
		}
	})
}

// FuzzFrames feeds a peer's bytes to all that a link's reader does with them.
func FuzzFrames(f *testing.F) {
	for _, m := range []*wire.Message{numbered(1), bulky(70), {Votes: make([]chain.Vote, 1), Proposal: &wire.Proposal{}},
		{Commits: []chain.Certificate{{Signatures: make([]chain.Signature, 1)}}, Want: &wire.Want{}}} {
		frame, _ := appendFrame(nil, urgent, codec.Encode(m))
		f.Add(append([]byte{0, 1, 0, 1, 0xa0, 0, 1 | flagLast, 0, 0}, frame...))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		const limit = 1000
		frames := assembler{from: bytes.NewReader(data), limit: func() int { return limit }}
		var err error
		for err == nil {
			err = frames.next(func(encoded []byte) error {
				if len(encoded) > limit {
					t.Fatalf("delivered %d bytes", len(encoded))
				}
				m, _, err := decode(encoded)
				if err == nil {
					newParcel(m).bytes()
				}
				return err
			})
		}
		if !errors.Is(err, errMalformed) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatal(err)
		}
	})
}

func TestHeldMessagesShareOneWrite(t *testing.T) {
	t.Parallel()
	a, b := linkedPair(t)
	vote, batch := numbered(1), bulky(100)
	a.Hold()
	a.Broadcast(batch)
	time.Sleep(50 * time.Millisecond)
	a.Send(b.key(), vote)
	if sent := a.Stats().MessagesSent; sent != 0 {
		t.Fatalf("%d messages left before the release", sent)
	}
	a.Release()
	// Within one write the vote goes first, though it was sent last.
	if !reflect.DeepEqual(b.expect(Received, a), vote) || !reflect.DeepEqual(b.expect(Received, a), batch) {
		t.Fatal("the messages did not leave together")
	}
	exchange(a, b)
}
