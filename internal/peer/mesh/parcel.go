package mesh

import (
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// A parcel is a message on its way to one link or many. The first writer to
// need it encodes it, so the sender never pays for that.
type parcel struct {
	message *wire.Message
	stream  stream
	weight  int
	answer  answer
	// staleAt, unless it is zero, is when it is no longer worth sending.
	staleAt time.Time

	once    sync.Once
	encoded []byte
}

// An answer names a batch or a piece of a state, in one form. It is zero for any other message.
type answer struct {
	batch  chain.Hash
	height chain.Height
	piece  uint64
	size   int
}

func answerOf(m *wire.Message) answer {
	switch {
	case m.Piece != nil:
		return answer{m.Piece.Batch.ID(), m.Piece.Height, m.Piece.Index + 1, len(m.Piece.Accounts)}
	case m.Batch != nil && m.Batch.Header.Count > 0 && m.Proposal == nil:
		return answer{batch: m.Batch.Header.ID(), size: m.Batch.Size()}
	}
	return answer{}
}

var ping = &parcel{weight: headerSize}

func newParcel(message *wire.Message) *parcel {
	p := &parcel{message: message, stream: message.Priority(), weight: message.Weight(), answer: answerOf(message)}
	if life := message.Life(); life > 0 {
		p.staleAt = time.Now().Add(life)
	}
	return p
}

func (p *parcel) isStale() bool { return !p.staleAt.IsZero() && time.Now().After(p.staleAt) }

func (p *parcel) bytes() []byte {
	p.once.Do(func() {
		if p.message != nil {
			p.encoded, p.message = codec.Encode(p.message), nil
		}
	})
	return p.encoded
}
