//go:build !linux

package mesh

import "net"

func tune(conn net.Conn, _ string) (net.Conn, error) { return conn, nil }

func tuneDial(uintptr) {}
