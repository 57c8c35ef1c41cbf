package intake

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

// The frames and flags of RFC 9113 that these tests use.
const (
	dataFrame, headersFrame, settingsFrame, goAwayFrame, continuationFrame = 0, 1, 4, 7, 9
	endsStream, endsHeaders                                                = 1, 4
)

// serveEcho answers each call with "got " and its body, and states the length.
func serveEcho(t *testing.T) (address string) {
	listener, served := must.Get(Listen("tcp", "127.0.0.1:0")), make(chan error)
	server := &Server{Connections: 8, Log: slog.New(slog.DiscardHandler)}
	go func() {
		served <- server.Serve(t.Context(), listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body) // the answer shows what is missing
			w.Header().Set("Content-Length", fmt.Sprint(len("got ")+len(body)))
			_, _ = io.WriteString(w, "got "+string(body))
		}))
	}()
	t.Cleanup(func() { must.Pass(t, <-served) })
	return listener.Addr().String()
}

// framed is a connection that is driven frame by frame, since Go's client hides frames and keeps to the server's limits.
type framed struct {
	*testing.T
	conn net.Conn
}

func dialFramed(t *testing.T) framed {
	f := framed{t, must.Get(net.Dial("tcp", serveEcho(t)))}
	t.Cleanup(func() { f.conn.Close() })
	must.Pass(t, f.conn.SetDeadline(time.Now().Add(time.Minute)))
	must.Get(io.WriteString(f.conn, http2Start))
	f.send(settingsFrame, 0, 0, nil)
	return f
}

// send leaves it to answer to notice a connection that has ended.
func (f framed) send(kind, flags byte, stream uint32, payload []byte) {
	header := append(binary.BigEndian.AppendUint32(nil, uint32(len(payload)))[1:], kind, flags)
	_, _ = f.conn.Write(append(binary.BigEndian.AppendUint32(header, stream), payload...))
}

// get asks for / with a cookie of at least 127 bytes, in two frames.
func (f framed) get(stream uint32, cookieBytes int) {
	const getRootOfHostA, cookieOf127AndMore = "\x82\x86\x84\x01\x01a", "\x0f\x11\x7f"
	fields := append(binary.AppendUvarint([]byte(getRootOfHostA+cookieOf127AndMore), uint64(cookieBytes-127)), strings.Repeat("c", cookieBytes)...)
	f.send(headersFrame, endsStream, stream, fields[:len(fields)/2])
	f.send(continuationFrame, endsHeaders, stream, fields[len(fields)/2:])
}

// answer returns the payload of each of a stream's frames of data.
func (f framed) answer(stream uint32) (data []string, err error) {
	for {
		var header [9]byte
		if _, err := io.ReadFull(f.conn, header[:]); err != nil {
			return nil, err
		}
		payload, kind := make([]byte, binary.BigEndian.Uint32(header[:])>>8), header[3]
		if _, err := io.ReadFull(f.conn, payload); err != nil {
			return nil, err
		}
		if kind == goAwayFrame {
			return nil, errors.New("the server ended the connection")
		} else if kind == dataFrame && binary.BigEndian.Uint32(header[5:]) == stream {
			if data = append(data, string(payload)); header[4]&endsStream != 0 {
				return data, nil
			}
		}
	}
}

func (f framed) ordinaryAnswer(stream uint32) {
	f.get(stream, 200)
	data, err := f.answer(stream)
	if err != nil || strings.Join(data, "") != "got " {
		f.Fatalf("an ordinary call got %q, %v", data, err)
	}
}

func TestAPutKeepsItsBodyOverHTTP2(t *testing.T) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	url := "http://" + serveEcho(t)
	echo := func(method string) error {
		response, err := transport.RoundTrip(must.Get(http.NewRequestWithContext(t.Context(), method, url, strings.NewReader("{}"))))
		must.Pass(t, err)
		defer response.Body.Close()
		if got, _ := io.ReadAll(response.Body); string(got) != "got {}" {
			return fmt.Errorf("the handler of a %s says %q", method, got)
		}
		return nil
	}
	must.Pass(t, echo(http.MethodPost))
	must.Pass(t, echo(http.MethodPut))
}

// A proxy sends the calls of many clients over one connection.
func TestOneLongHeaderEndsNoOtherCallOverHTTP2(t *testing.T) {
	proxy := dialFramed(t)
	proxy.ordinaryAnswer(1)
	proxy.get(3, 24<<10)
	proxy.get(5, 200)
	_, wrong := proxy.answer(5)
	must.Pass(t, wrong)
}
