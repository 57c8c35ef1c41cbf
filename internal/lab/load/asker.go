package load

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"
)

// An asker makes one GET after another on one connection. Unlike http.Client it
// passes nothing between goroutines, so one machine can raise a larger storm: see journal/scenarios.md.
type asker struct {
	node    *url.URL
	conn    net.Conn
	answers *bufio.Reader
	release func() bool
}

func (a *asker) dial(ctx context.Context) error {
	dialer := &net.Dialer{Timeout: quickCall}
	dial, port := dialer.DialContext, a.node.Port()
	if a.node.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer}).DialContext
	}
	if port == "" {
		port = a.node.Scheme
	}
	conn, err := dial(ctx, "tcp", net.JoinHostPort(a.node.Hostname(), port))
	if err != nil {
		return err
	}
	a.conn, a.answers, a.release = conn, bufio.NewReader(conn), context.AfterFunc(ctx, func() { conn.Close() })
	return nil
}

func (a *asker) close() {
	if a.conn != nil {
		a.release()
		a.conn.Close()
		a.conn = nil
	}
}

// ask returns the HTTP status, once the whole answer has come.
func (a *asker) ask(ctx context.Context, path string) (status int, err error) {
	if a.conn == nil {
		if err := a.dial(ctx); err != nil {
			return 0, err
		}
	}
	status, last, err := a.exchange(path)
	if err != nil || last {
		a.close()
	}
	return status, err
}

func (a *asker) exchange(path string) (status int, last bool, err error) {
	if err := a.conn.SetDeadline(time.Now().Add(quickCall)); err != nil {
		return 0, false, err
	}
	if _, err := io.WriteString(a.conn, "GET "+a.node.EscapedPath()+path+" HTTP/1.1\r\nHost: "+a.node.Host+"\r\n"+a.authorization()+"\r\n"); err != nil {
		return 0, false, err
	}
	response, err := http.ReadResponse(a.answers, nil)
	if err != nil {
		return 0, false, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, response.Close, err
}

func (a *asker) authorization() (line string) {
	if a.node.User == nil {
		return ""
	}
	password, _ := a.node.User.Password()
	return "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(a.node.User.Username()+":"+password)) + "\r\n"
}
