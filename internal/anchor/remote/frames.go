package remote

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
)

// A line is one call from a validator to one member that never ends, and whose two bodies are runs of frames. It spares both
// a request for each block, and tells of a new leader at once. Only time depends on it: see journal/lines-to-the-anchor.md.

const (
	// LinePath takes a line.
	LinePath = "/v1/line"
	// BeatEvery is the longest that a member says nothing on a line. It is less than the silence after which a caller probes it.
	BeatEvery = quietFor * 4 / 5
	// PingEvery is the longest that a validator says nothing, and SayEvery the shortest.
	PingEvery, SayEvery = 2 * time.Second, 10 * time.Millisecond
	// MaxSaidBytes fits any Said.
	MaxSaidBytes = 1 << 10
)

// Said is a validator's frame.
type Said struct {
	// Holding is an acknowledgement, or else only shows whose line this is.
	Holding *Holding `json:"holding,omitempty"`
	// WantsEntries asks this member for each new one.
	WantsEntries bool `json:"wants_entries,omitempty"`
	// Ping is to be sent back, and Trip is the shortest time that this has lately taken.
	Ping uint64        `json:"ping,omitempty"`
	Trip time.Duration `json:"trip,omitempty"`
}

// Told is a member's frame.
type Told struct {
	// Signs says that its group has ended its roll call. Otherwise it may be an old backup, and the rest draws no call to it.
	Signs bool `json:"signs,omitempty"`
	// Leads says that it is the leader of Reign, and Led that it is or hears one.
	Leads   bool           `json:"leads,omitempty"`
	Led     bool           `json:"led,omitempty"`
	Reign   Reign          `json:"reign"`
	Entries []anchor.Entry `json:"entries,omitempty"`
	Pong    uint64         `json:"pong,omitempty"`
}

// A Reign is the number of a group, and a term of that.
type Reign [2]uint64

func (r Reign) follows(other Reign) bool { return slices.Compare(r[:], other[:]) > 0 }

// WriteFrame makes one write, and so one packet.
func WriteFrame(w io.Writer, frame any) error {
	data := codec.Encode(frame)
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...))
	return err
}

// ReadFrame takes memory only as the bytes come.
func ReadFrame(r io.Reader, limit uint32, into any) error {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > limit {
		return fmt.Errorf("a frame of %d bytes is over the limit of %d", size, limit)
	}
	data, err := io.ReadAll(io.LimitReader(r, int64(size)))
	if err != nil {
		return err
	}
	return codec.Decode(data, into)
}
