package signedcall

import (
	"crypto/hmac"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
)

const (
	// ChallengePath answers with a Challenge.
	ChallengePath = "/v1/challenge"
	// ChallengeLife outlasts the slowest upload that the anchor takes.
	ChallengeLife = time.Minute
	// CodeStale asks the caller to sign again, with a new challenge.
	CodeStale api.Code = "stale_challenge"

	stampBytes = 16
)

// A Challenge is what a caller must sign.
type Challenge struct {
	Bytes []byte `json:"challenge"`
}

// Challenges are those of one leader's reign, and end with it. So nothing is stored, and no restore brings one back.
type Challenges struct {
	key   []byte
	began time.Time
	spent atomic.Uint64

	mu sync.Mutex
	// spentBy is what spent became with each subject's last call.
	spentBy map[string]uint64
}

func NewChallenges() *Challenges {
	return &Challenges{key: []byte(rand.Text()), began: time.Now(), spentBy: map[string]uint64{}}
}

// Next returns a challenge that nobody could have foreseen.
func (c *Challenges) Next() Challenge {
	stamp := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(time.Since(c.began))), c.spent.Load())
	return Challenge{append(stamp, mac(c.key, stamp)...)}
}

// IsFresh is enough for a call whose late copy changes nothing.
func (c *Challenges) IsFresh(challenge []byte) bool {
	return len(challenge) > stampBytes && hmac.Equal(challenge[stampBytes:], mac(c.key, challenge[:stampBytes])) &&
		time.Since(c.began)-time.Duration(binary.BigEndian.Uint64(challenge)) < ChallengeLife
}

// Spend is IsFresh for a call that could undo a later one on its subject. No earlier challenge can be spent on that again.
func (c *Challenges) Spend(challenge []byte, subject string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.IsFresh(challenge) || binary.BigEndian.Uint64(challenge[8:]) < c.spentBy[subject] {
		return false
	}
	c.spentBy[subject] = c.spent.Add(1)
	return true
}
