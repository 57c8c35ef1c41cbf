package httpapi

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica"
)

// Validators answers GET /v1/validators.
type Validators struct {
	Fork        chain.Fork   `json:"fork"`
	Height      chain.Height `json:"height"`
	TotalStake  chain.Stake  `json:"total_stake"`
	VotingStake chain.Stake  `json:"voting_stake"`
	// Quorum is the least stake that commits a block.
	Quorum     chain.Stake          `json:"quorum"`
	Validators []Validator          `json:"validators"`
	Candidates []replica.Candidate  `json:"candidates"`
	Uptimes    map[chain.Key]Uptime `json:"uptimes,omitempty"`
}

// A Validator is a member of the present set, and whether its stake counts as voting.
type Validator struct {
	replica.Voter
	Voting bool `json:"voting"`
}

// voteMemory is how long a vote shows that its validator is at work. A block doesn't wait for
// the slowest third, so a validator may miss a few.
const voteMemory = 10 * time.Second

// lastVoteSlack is how long after a validator's last word its vote may still help to commit a block.
const lastVoteSlack = time.Second

func quorumOf(total chain.Stake) chain.Stake { return total - (max(total, 1)-1)/3 }

// countVotes works out who is voting. Once blocks have stopped, earlier votes show nothing:
// only one at the height that won't commit does, from a validator that has not since died, or restarted and been held back.
func (o *Overview) countVotes(voters []replica.Voter) Validators {
	stopped := o.older(o.HeadTime, o.blockSilence())
	set := Validators{Fork: o.Fork, Height: o.HeadHeight, TotalStake: o.TotalStake, Quorum: quorumOf(o.TotalStake), Validators: make([]Validator, len(voters))}
	for i, v := range voters {
		voting := v.NewlyFree || (v.LastVote != 0 && uint64(v.LastVote)+o.blocksIn(voteMemory) > uint64(o.HeadHeight))
		if stopped {
			voting = v.LastVote > o.HeadHeight && v.FreeToSign
		}
		// One whose link was lost has most likely died, unless blocks go on with its vote.
		votedSince := v.LastVote >= o.HeadHeight && o.HeadTime.Sub(v.LostAt) >= lastVoteSlack
		if v.Stranded || (v.LostAt != 0 && (!votedSince || o.Overdue > lastVoteSlack)) {
			voting = false
		}
		if v.Key == o.Node && !o.StandsBy() {
			voting = voting && o.Voting
			o.OwnVotesSeen = voting
		}
		set.Validators[i] = (Validator{v, voting})
		if voting {
			set.VotingStake += v.Stake
		} else if v.OutOfSight {
			o.UnseenStake += v.Stake
		}
	}
	o.VotingStake = set.VotingStake
	o.newlyVital = slices.ContainsFunc(set.Validators, func(v Validator) bool {
		return v.Voting && o.VotingStake+o.UnseenStake-v.Stake < set.Quorum && o.TotalStake-o.KeylessStake-v.Stake >= set.Quorum
	})
	return set
}

func (con *console) getValidators(c *call) error {
	seen, err := con.look(c.r.Context())
	if err != nil {
		return err
	}
	if uptimes := con.uptimes.Load(); uptimes != nil {
		seen.validators.Uptimes = *uptimes
	}
	return c.answer(func() (any, error) { return seen.validators, nil })
}
