package main

// columns are the ten limbs of a product. The multiplier splits at bit 52 and
// the limbs at bit 51, so a high half counts twice in the next column.
type columns [10]value

func (c *columns) double() {
	for i := range c {
		c[i] = plus(c[i], c[i])
	}
}

// folded brings the upper five columns down by 2²⁵⁵ = 19.
func (c *columns) folded() element {
	out := make(element, 5)
	for i := range out {
		out[i] = plus(c[i], times(c[i+5], 19))
	}
	return out
}

// timesByIFMA takes limbs of up to 52 bits.
func (a element) timesByIFMA(b element) element {
	a, b = a.loaded(), b.loaded()
	var c columns
	for i := range a {
		for j := range b {
			c[i+j+1].addHigh(a[i], b[j])
		}
	}
	c.double()
	for i := range a {
		for j := range b {
			c[i+j].addLow(a[i], b[j])
		}
	}
	return c.folded()
}

// squaredByIFMA makes each product of two different limbs once and counts it twice.
// So the halves go in by weight: those that count four times, twice, and once.
func (a element) squaredByIFMA() element {
	a = a.loaded()
	var c columns
	for i := range a {
		for j := i + 1; j < 5; j++ {
			c[i+j+1].addHigh(a[i], a[j])
		}
	}
	c.double()
	for i := range a {
		c[2*i+1].addHigh(a[i], a[i])
		for j := i + 1; j < 5; j++ {
			c[i+j].addLow(a[i], a[j])
		}
	}
	c.double()
	for i := range a {
		c[2*i].addLow(a[i], a[i])
	}
	return c.folded()
}
