package service

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
)

// youngToken begins no token of a release that kept no marks. So the log has the mark of any such token that was ever used.
const youngToken = "kestrel-operator-"

const revokedAdvice = "the token in the anchor's home was replaced, or came with a restore or a new member and may have been; " +
	"write the newest token to that file, or a new one that begins with " + youngToken + ", and restart the anchor"

// ErrRevoked refuses every token while the operator's token in the leader's home is revoked.
var ErrRevoked = api.Refuse(api.CodeUnauthorized, revokedAdvice)

// HashToken ignores the space round a token.
func HashToken(token string) chain.Hash { return sha256.Sum256([]byte(strings.TrimSpace(token))) }

func isYoung(token string) bool { return strings.HasPrefix(strings.TrimSpace(token), youngToken) }

// token keeps a member whose home was made with another token from revoking the operator's, when it comes to lead.
func (s *seating) token() authority.Token {
	if len(s.roster.Seats) > 1 {
		return s.operator.Shared()
	}
	return s.operator
}

// mustTakeToken is mustSign for a call that a token allows. Only a whole log can say that the token is still good.
func (m *member) mustTakeToken() error {
	if err := m.mustSign(); err != nil {
		return err
	}
	if m.seating.token().RevokedBy(m.authority.Log()) {
		return ErrRevoked
	}
	return nil
}

// tokenHolders returns the log's, with what the leader has seen since, and reports whether that is more.
func (s *seating) tokenHolders() (holders authority.TokenHolders, isMore bool) {
	holders = s.authority.TokenHolders()
	for _, seat := range s.publishedRoster().Seats {
		isMore = (!s.lacksMembers() && !s.roster.Has(seat.Name) && holders.Leave(seat.Name)) || isMore
	}
	return holders, isMore
}

// checkTokenStayed keeps a new key from passing for the end of a removed member's home, while the token there still works.
func (s *seating) checkTokenStayed() error {
	if holders, _ := s.tokenHolders(); len(holders.Left) > 0 {
		return fmt.Errorf("%s has left the group, and its home may hold the present operator's token, which a new key does not revoke; replace that token first", strings.Join(holders.Left, ", "))
	}
	return nil
}
