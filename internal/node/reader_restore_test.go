package node

import (
	"testing"

	"harbor.example/kestrel/internal/anchor"
)

func TestNodesHandTheLogBackToAnAnchorThatLostItsDisk(t *testing.T) {
	c := newCluster(t, 2, 0)
	stopAnchor, stopNode := c.startEmptyAnchor(anchor.Period{}), c.start(0)
	c.start(1)
	await(c, 0, "/v1/status", voting)
	await(c, 0, c.pay(0, 0), final)

	stopAnchor()
	stopNode()
	c.startEmptyAnchor(anchor.Period{})
	c.start(0)
	await(c, 0, "/v1/status", voting)
	await(c, 0, c.pay(0, 1), final)
}
