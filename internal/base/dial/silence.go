package dial

import (
	"net"
	"time"
)

// deadAfter is how long the other machine may acknowledge nothing before the kernel ends a connection.
const deadAfter = 30 * time.Second

// keepAlive gives an idle connection something to acknowledge, and keeps its place in a NAT's table.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: deadAfter / 2, Interval: deadAfter / 6, Count: 3}
