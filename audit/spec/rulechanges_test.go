package spec

import (
	"testing"
	"time"
)

func TestANewSizeComesWithARegistrationAndANewEpochAfterTheNext(t *testing.T) {
	log := NewLog(&Genesis{Epoch: time.Minute, MaxValidators: 1, Stakes: map[Hash]uint64{{1}: 1, {2}: 1}})
	log.Add(Entry{Epoch: &Epoch{}})
	log.Add(Entry{Fact: &Fact{Kind: "rules-proposed", Body: []byte(`{"change": {"set": {"max_validators": "2", "epoch": "5s"}}}`)}})
	log.Add(Entry{Registration: &Registration{}})
	log.Add(Entry{Fact: &Fact{Kind: "rules-begun", Body: []byte(`{}`)}})
	log.Add(Entry{Registration: &Registration{Nonce: 1}})
	if len(log.Set(1)) != 1 || len(log.Set(2)) != 2 {
		t.Errorf("the sets are %v and %v", log.Set(1), log.Set(2))
	}
	for number, want := range []time.Duration{time.Minute, time.Minute, 5 * time.Second} {
		if log.Add(Entry{Epoch: &Epoch{Number: uint64(number + 1)}}); log.LastEpochLength() != want {
			t.Errorf("epoch %d had to last %s", number, log.LastEpochLength())
		}
	}
}
