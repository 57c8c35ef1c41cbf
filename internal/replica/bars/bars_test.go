package bars

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
)

func TestABarEndsAndIsThenForgotten(t *testing.T) {
	var list List
	forger, other := chain.Key{1}, chain.Key{2}
	list.Add(5000, forger, time.Second)
	if !list.Has(5999, forger) || list.Has(6000, forger) || list.Has(5000, other) {
		t.Error("the bar is not on the forger alone, for a second")
	}
	list.Add(6000, other, time.Second)
	list.Lift(other)
	if list.Len() > 0 {
		t.Errorf("it still holds %v", list.until)
	}
}
