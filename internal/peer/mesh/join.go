package mesh

import (
	"net"
	"sync/atomic"
)

// A joiningConn hands the kernel several TLS records at once. TLS writes each by itself, and a
// system call and a packet for every 16 KiB would cost more than the encryption.
type joiningConn struct {
	net.Conn
	// records is how many are about to be written. TLS makes one write at a time, which guards held.
	records atomic.Int32
	held    []byte
}

func (c *joiningConn) Write(record []byte) (int, error) {
	more := c.records.Load() > 0 && c.records.Add(-1) > 0
	if c.held == nil {
		if !more {
			return c.Conn.Write(record)
		}
		c.held = lend()
	}
	c.held = append(c.held, record...)
	if more {
		return len(record), nil
	}
	_, err := c.Conn.Write(c.held)
	giveBack(c.held)
	c.held = nil
	if err != nil {
		return 0, err
	}
	return len(record), nil
}
