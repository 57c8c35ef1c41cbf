package pool

// bandEnds sort a sender's payments by how far they are past its next nonce. The last band has no end.
var bandEnds = [...]uint64{1, rationedPerSender, 4 * rationedPerSender, 16 * rationedPerSender}

// bands counts a sender's rationed payments in each band and those before it. With a single count,
// far nonces that came first would keep out the near ones that they wait for: see journal/scattered-backlogs.md.
type bands [len(bandEnds) + 1]int32

func bandOf(o *ownPayment) (band int) {
	for band < len(bandEnds) && o.Nonce-o.next >= bandEnds[band] {
		band++
	}
	return band
}

func (b *bands) add(o *ownPayment) {
	for band := bandOf(o); band < len(b); band++ {
		b[band]++
	}
}

// asNearAs counts those in a payment's band or a nearer one.
func (b *bands) asNearAs(o *ownPayment) int { return int(b[bandOf(o)]) }

func (b *bands) all() int { return int(b[len(b)-1]) }
