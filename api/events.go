package api

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
)

// maxEventBytes bounds what a node can make a reader hold. The largest honest event is a block that carries an hour of batches.
const maxEventBytes = 16 << 20

// ErrCutOff ends the reading of a stream whose node says that it is cut off.
var ErrCutOff = errors.New("it is cut off from the validators")

// ReadEvents passes on a node's server-sent events until the stream or handle fails, and returns the cause.
// A comment, which shows only that the link is alive, comes with no name or data. The data is lent for the call.
func ReadEvents(stream io.Reader, handle func(name string, data []byte) error) (err error) {
	lines := bufio.NewScanner(stream)
	lines.Buffer(nil, maxEventBytes)
	var name string
	var data []byte
	for err == nil && lines.Scan() {
		field, value, isField := bytes.Cut(lines.Bytes(), []byte(":"))
		switch {
		case string(lines.Bytes()) == CutOffComment:
			err = ErrCutOff
		case isField && len(field) == 0:
			err = handle("", nil)
		case string(field) == "event":
			name = string(bytes.TrimSpace(value))
		case string(field) == "data":
			if data = append(data, value...); len(data) > maxEventBytes {
				err = bufio.ErrTooLong
			}
		case len(lines.Bytes()) == 0 && len(data) > 0:
			err = handle(name, data)
			name, data = "", data[:0]
		}
	}
	return cmp.Or(err, lines.Err(), errors.New("the event stream ended"))
}
