package remote

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/keys"
)

// statuses are members that give one each, with their place as its Epoch. A nil one is silent.
type statuses []*Status

func (s statuses) RoundTrip(r *http.Request) (*http.Response, error) {
	place := r.URL.Host[0] - 'a'
	if s[place] == nil {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	answer, status := httptest.NewRecorder(), *s[place]
	status.Epoch = uint64(place)
	err := json.NewEncoder(answer).Encode(status)
	return answer.Result(), err
}

func (s statuses) client() *Client {
	c := NewClient(strings.Join([]string{"http://a", "http://b", "http://c"}[:len(s)], ","), chain.Key{})
	c.members.http.Transport = s
	return c
}

func handedOver(first chain.Key, by chain.Signer) *Status {
	return &Status{FirstKey: first, Handovers: []chain.Handover{chain.HandOver(chain.Hash{}, nil, by, keys.Generate())}}
}

func TestASurveyDecidesWhichMemberIsBelieved(t *testing.T) {
	key := keys.Generate()
	first := key.Public()
	old, next, rival := &Status{FirstKey: first}, handedOver(first, key), handedOver(first, key)
	for name, c := range map[string]struct {
		members  statuses
		believed uint64
		refusal  error
	}{
		"one hand-over outweighs two old homes": {statuses{old, old, next}, 2, nil},
		"a forged hand-over retires nothing":    {statuses{old, handedOver(first, keys.Generate())}, 0, nil},
		"a thief's hand-over is outvoted":       {statuses{rival, next, next}, 1, nil},
		"a tie leaves nobody to believe":        {statuses{rival, next}, 0, anchor.ErrRivalKeys},
		"a restore keeps its readers":           {statuses{{FirstKey: first, Waiting: "a roll call"}, next}, 0, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			client := c.members.client()
			client.Survey(t.Context())
			if status, err := client.Status(t.Context()); !errors.Is(err, c.refusal) || status.Epoch != c.believed {
				t.Errorf("%s: member %d answered, with %v", name, status.Epoch, err)
			}
		})
	}
}

func TestNoMajorityDisputesTheCallersOwnKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := keys.Generate()
		next, rival := handedOver(key.Public(), key), handedOver(key.Public(), key)
		client := statuses{rival, rival, next}.client()
		client.Knows(anchor.Keys{First: key.Public(), Handovers: next.Handovers})
		client.Survey(t.Context())
		if status, err := client.Status(t.Context()); err != nil || status.Epoch != 2 {
			t.Errorf("member %d answered, with %v", status.Epoch, err)
		}
	})
}

func TestASilentMemberHoldsUpOnlyTheWholeSurvey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		half, all := statuses{nil, {}, {}}.client().StartSurvey(t.Context())
		if <-half; time.Since(began) > 0 {
			t.Errorf("half took %s", time.Since(began))
		}
		if <-all; time.Since(began) != surveyPatience {
			t.Errorf("all took %s", time.Since(began))
		}
	})
}

func TestThePublishedKeyOutweighsAnyNumberOfThieves(t *testing.T) {
	key := keys.Generate()
	next := handedOver(key.Public(), key)
	for name, thief := range map[string]*Status{"the old key": {FirstKey: key.Public()}, "a false hand-over": handedOver(key.Public(), key)} {
		synctest.Test(t, func(t *testing.T) {
			client := statuses{thief, thief, next}.client()
			client.Retired.Published = &next.Handovers[0].Key
			client.Survey(t.Context())
			if status, err := client.Status(t.Context()); err != nil || status.Epoch != 2 {
				t.Errorf("against %s, member %d answered, with %v", name, status.Epoch, err)
			}
		})
	}
}
