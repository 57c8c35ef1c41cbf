package intake

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"sync/atomic"
)

const (
	// mostHeaders bounds what a call holds, since a field of five bytes takes about a hundred in memory.
	mostHeaders = 100
	// Over HTTP/2 a header that net/http won't decode ends all calls of its connection, which a proxy may share.
	// So it decodes as much as proxies pass, and guard refuses what is over mostHeaderBytes.
	mostHeaderBytes, mostDecoded = 16 << 10, 64 << 10
	// net/http fills a buffer of readBuffer bytes. What comes with the end of one request is parsed uncounted
	// as the next one's header, so it is given only readAhead at a time. A large body bypasses that buffer.
	readBuffer, readAhead = 4096, 1024

	http2Start = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
)

// A headerConn ends a header that has too many lines or bytes. net/http would parse and hold them all before any handler could refuse it.
type headerConn struct {
	net.Conn
	// inCall says that the header has ended, and cut that it was made to.
	inCall, cut atomic.Bool
	lines, size atomic.Int32
	// start is the first few bytes, which tell HTTP/2. That has no lines, and net/http bounds its fields.
	start []byte
}

// Read counts on being called outside a call only while the header is unfinished, so all lines so far are the header's.
func (c *headerConn) Read(buf []byte) (int, error) {
	if string(c.start) == http2Start {
		return c.Conn.Read(buf)
	}
	if len(buf) <= readBuffer {
		buf = buf[:min(len(buf), readAhead)]
	}
	if c.inCall.Load() {
		return c.Conn.Read(buf)
	}
	// The request's own line and Host are not among its fields.
	if c.lines.Load() > mostHeaders+2 || c.size.Load() > mostHeaderBytes+readBuffer {
		c.cut.Store(true)
		return copy(buf, "x:\n\n"), nil // this completes a name, a value or an empty line
	}
	n, err := c.Conn.Read(buf)
	c.start = append(c.start, buf[:min(n, len(http2Start)-len(c.start))]...)
	c.lines.Add(int32(bytes.Count(buf[:n], []byte{'\n'})))
	c.size.Add(int32(n))
	return n, err
}

func (c *headerConn) awaitHeader() {
	c.size.Store(0)
	c.lines.Store(0)
	c.inCall.Store(false)
}

// CloseWrite lets net/http have a refusal read before the connection is reset.
func (c *headerConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

type headerListener struct{ net.Listener }

func (l headerListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &headerConn{Conn: conn}, nil
}

func measureHeader(r *http.Request) (fields, size int) {
	for name, values := range r.Header {
		for _, value := range values {
			fields, size = fields+1, size+len(name)+len(value)
		}
	}
	return fields, size + len(r.RequestURI)
}

// withoutTrailer lets go of the fields that are declared for, or come after, a chunked body. No call reads them.
func withoutTrailer(r *http.Request) *http.Request {
	if r.TransferEncoding == nil {
		return r
	}
	r.Trailer = nil
	stripped := *r // net/http goes on using the first
	stripped.Body = trailerless{r.Body, r}
	return &stripped
}

type trailerless struct {
	io.ReadCloser
	request *http.Request
}

func (b trailerless) Read(buf []byte) (int, error) {
	n, err := b.ReadCloser.Read(buf)
	b.request.Trailer = nil
	return n, err
}
