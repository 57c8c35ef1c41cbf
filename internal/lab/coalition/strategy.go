package coalition

import (
	"math/rand/v2"
	"time"

	"harbor.example/kestrel/chain"
)

// The tactics, as World.Played names them.
const (
	keptLine       = "keep a line that cost an honest round"
	splitVotes     = "show each camp another vote"
	tippedQuorum   = "hold votes until they tip a quorum"
	echoedVote     = "echo a node's own vote"
	splitProposal  = "show each camp another proposal"
	staleProposal  = "propose an outdated block"
	drippedShards  = "drip shards"
	drippedAnswer  = "drip answers"
	shownHoard     = "show a hoarded certificate"
	falseStatus    = "lie in a status"
	falseSurvey    = "lie in a survey"
	falseReport    = "lie in a report"
	falseWish      = "wish for another round"
	falsePong      = "answer a ping falsely"
	falseRelay     = "relay falsely"
	stolenRun      = "spread an honest run's payments"
	falseLack      = "claim to lack runs"
	withheldRun    = "withhold an owner's run"
	drippedRun     = "drip an owner's runs"
	falseOrder     = "lie about the run before"
	falseCheck     = "claim to have checked a run"
	falseSpreads   = "lie about being able to spread"
	floodedInboxes = "flood hand-overs and offers"
	junkRuns       = "fill credit with junk"
	misnamedRuns   = "name runs out of order, with false grants"
	starvedCamp    = "starve a camp of honest messages"
	splitChain     = "let one camp commit alone"
	turnedNode     = "move a node to the camp behind"
	boughtTurn     = "register again for a better draw"
	groundKey      = "grind a key"
)

// Tactics lists them all, so that a test can see that none has fallen out of use.
var Tactics = []string{
	keptLine, splitVotes, tippedQuorum, echoedVote, splitProposal, staleProposal, drippedShards, drippedAnswer,
	shownHoard, falseStatus, falseSurvey, falseReport, falseWish, falsePong, falseRelay,
	stolenRun, falseLack, starvedCamp, splitChain, turnedNode, boughtTurn, groundKey,
	withheldRun, drippedRun, falseOrder, falseCheck, falseSpreads, floodedInboxes, junkRuns, misnamedRuns,
}

// A strategy is what stays the same for a whole run.
type strategy struct {
	status statusLie
	report reportLie
	// draws is how many more registrations the coalition will post to win turns.
	draws  int
	relay  relayLie
	origin originLie
	owner  ownerLie
	// These have members vouch for runs unchecked, flood inboxes, and say now and then that they can't spread.
	vouches, floods, flickers bool
	// pongAge is how much older than it is members make each ping seem. If it is never, they don't answer.
	pongAge time.Duration
	// answerDelay is how long members sit on what they are asked for. If it is never, they don't answer.
	answerDelay time.Duration
	// starves and splits are the chances, at each height of a siege, of each use of the honest links.
	starves, splits float64
}

const never = time.Duration(-1)

func drawStrategy(d *rand.Rand) strategy {
	return strategy{
		status:      pick(d, mirror, mirror, dawdle, dawdle, hurry, boast, boastOfData, playCold),
		relay:       pick(d, relayNothing, relayChatter, relayChatter, relayAsServed, relayToFew, relayLate),
		origin:      pick(d, spreadNothing, spreadToProposers, spreadToProposers, spreadToFew, spreadEchoes, spreadHollow, spreadFirst, spreadJunk),
		owner:       pick(d, ownNothing, ownSlowly, ownOutOfOrder),
		vouches:     pick(d, false, true),
		floods:      pick(d, false, false, true),
		flickers:    pick(d, false, false, true),
		pongAge:     pick(d, never, 0, 5*time.Second, time.Hour),
		report:      pick(d, reportNothing, reportNothing, reportHoard, reportHoardToFew, claimTooMuch, withholdReport),
		draws:       pick(d, 0, 0, 0, 0, 0, 0, 0, 250),
		answerDelay: pick(d, never, never, 0, 350*time.Millisecond, 1100*time.Millisecond),
		starves:     pick(d, 0, 0.2, 0.7),
		splits:      pick(d, 0, 0, 0.3, 1),
	}
}

// A line is a way to play every round of a height. Each round parts the honest
// validators into a chosen few and the rest, and the line says what each camp gets.
type line struct {
	camps campRule
	// opening is proposed while no honest node has voted for a block at the height, and sequel after that.
	opening, sequel proposing
	prevote         voting
	precommit       voting
}

// proposing is what each camp gets from a member whose turn it is.
type proposing struct {
	pitches [camps]pitch
	delay   time.Duration
}

// voting is what each camp gets from all members at one step, and when.
type voting struct {
	shows [camps]show
	// The votes go once the honest votes at cueStep meet the cue, and the camp's delay has passed.
	cueStep chain.Step
	cue     cue
	delays  [camps]time.Duration
}

func drawLine(d *rand.Rand) line {
	return line{
		camps: drawCampRule(d), opening: drawProposing(d, pitchFresh), sequel: drawProposing(d, pitchStale),
		prevote: drawVoting(d, chain.Prevote), precommit: drawVoting(d, chain.Precommit),
	}
}

// drawProposing mostly gives the rest a block that they can vote for, since a split needs two opinions.
func drawProposing(d *rand.Rand, usual pitch) proposing {
	other := func() pitch {
		return pick(d, pitchNothing, pitchMalformed, pitchMalformed, pitchIdle, pitchFresh, pitchRival, pitchDripped, pitchStale)
	}
	rest := pick(d, usual, usual, pitchIdle, other())
	return proposing{
		pitches: [camps]pitch{theFew: pick(d, other(), other(), rest), theRest: rest},
		delay:   pick[time.Duration](d, 0, 0, 0, 500, 900, 1800) * time.Millisecond,
	}
}

func drawVoting(d *rand.Rand, step chain.Step) voting {
	v := voting{cueStep: pick(d, chain.Prevote, step), cue: pick(d, atFirstVote, atTippingPoint, afterAllVotes)}
	if step == chain.Precommit && d.IntN(4) == 0 {
		return v // it shows nothing to either camp
	}
	delay := func() time.Duration { return pick[time.Duration](d, 0, 0, 100, 250, 450) * time.Millisecond }
	shared := delay()
	for camp := range camps {
		v.shows[camp] = pick(d, showNothing, showNothing, showNil, showNil, showNil, showBlock, showBlock, showEcho, showCertificate, showWish)
		v.delays[camp] = pick(d, shared, shared, delay())
	}
	return v
}

// nextLine climbs toward harm: a line that cost an honest proposer its round is
// played again, with at most one part changed. Any other is thrown away.
func (c *Coalition) nextLine(last *height) line {
	fresh := drawLine(c.dice)
	if last == nil || !c.costAnHonestRound(last) {
		return fresh
	}
	c.world.Played(keptLine)
	kept := c.line
	switch c.dice.IntN(7) {
	case 0:
		kept.camps = fresh.camps
	case 1:
		kept.opening = fresh.opening
	case 2:
		kept.sequel = fresh.sequel
	case 3:
		kept.prevote = fresh.prevote
	case 4:
		kept.precommit = fresh.precommit
	}
	return kept
}

func (c *Coalition) costAnHonestRound(h *height) bool {
	for number := range h.reached {
		if r := h.rounds[number]; r != nil && !r.block.IsZero() && !c.isMember(h.Rota.Proposer(number)) {
			return true
		}
	}
	return false
}

func pick[T any](d *rand.Rand, from ...T) T { return from[d.IntN(len(from))] }
