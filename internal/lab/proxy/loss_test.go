package proxy

import (
	"testing"
	"time"
)

func TestALostPacketCostsWhatTCPTakesToSendItAgain(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for _, c := range []struct {
		packets, lostFirst int
		want               time.Duration
	}{{1, 0, 0}, {1, 1, 300 * time.Millisecond}, {1, 2, 900 * time.Millisecond}, {10, 1, roundTrip}, {10, 2, 400 * time.Millisecond}} {
		draws := 0
		draw := func() float64 {
			if draws++; draws <= c.lostFirst {
				return 0
			}
			return 1
		}
		if got := lossDelay(c.packets*packetBytes, 0.05, roundTrip, draw); got != c.want {
			t.Errorf("%+v took %s", c, got)
		}
	}
}
