package mesh

import (
	"sync"

	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// A parcel is a message on its way to one link or many. The first writer to
// need it encodes it, so the sender never pays for that.
type parcel struct {
	message *wire.Message
	stream  stream
	weight  int

	once    sync.Once
	encoded []byte
}

var ping = &parcel{weight: headerSize}

func newParcel(message *wire.Message) *parcel {
	return &parcel{message: message, stream: message.Priority(), weight: message.Weight()}
}

func (p *parcel) bytes() []byte {
	p.once.Do(func() {
		if p.message != nil {
			p.encoded, p.message = codec.Encode(p.message), nil
		}
	})
	return p.encoded
}
