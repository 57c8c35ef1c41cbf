package mesh

import (
	"net"
	"testing"
)

func TestANodeOnIPv4LinksToOneOnIPv6(t *testing.T) {
	six, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skipf("this machine has no IPv6: %v", err)
	}
	low, high := orderedKeys()
	a, b := startNode(t, low), startNode(t, high, func(c *Config) { c.Listener = six })
	b.want()
	a.want(b)
	a.expect(Up, b)
}
