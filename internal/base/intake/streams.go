package intake

import (
	"context"
	"net/http"
	"time"
)

// http2 keeps what a connection can make the server hold near what one of HTTP/1 can.
var http2 = http.HTTP2Config{MaxConcurrentStreams: 250, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 256 << 10}

// protocols has HTTP/2 unencrypted, since net/http sees no TLS: the secure listener has taken that off.
func protocols() *http.Protocols {
	var all http.Protocols
	all.SetHTTP1(true)
	all.SetUnencryptedHTTP2(true)
	return &all
}

// openStream gives a call over HTTP/2 a link of its own, so every limit treats it as it does a connection, and
// ending it ends no other call. The caller must call end before its handler returns.
func (s *Server) openStream(w http.ResponseWriter, r *http.Request, carrier *link) (_ *http.Request, end func()) {
	l := &link{server: s, conn: carrier.conn, source: carrier.source, proxy: carrier.proxy, stream: true}
	ctx := s.enter(r.Context(), l)
	if r.Method == http.MethodGet || r.Method == http.MethodHead || r.Method == http.MethodOptions {
		r.Body.Close() // or the server would keep what nothing reads
	}
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		control := http.NewResponseController(w)
		// These fail only where there are no deadlines, and HTTP/2 has them.
		_, _ = control.SetReadDeadline(time.Unix(1, 0)), control.SetWriteDeadline(time.Now().Add(farewell))
	})
	return r.WithContext(ctx), func() {
		// A client that reads no answer keeps the call open, so it keeps its place too. An error ends the stream.
		_ = http.NewResponseController(w).Flush()
		if !stop() {
			<-interrupted
		}
		l.hold.Release()
		l.cancel(nil)
	}
}
