#!/usr/bin/env bash
# Shows that the simulator's checks can fail. It takes one rule at a time out of
# a build, never out of the tree, and demands that the named check catches it.
# With --patterns it builds nothing, and shows only that each rule is still where it is looked for.
set -euo pipefail
cd "$(dirname "$0")/../../.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
patterns_only=false
[[ ${1-} != --patterns ]] || patterns_only=true
mutants=0 trials=0
at_once=$(($(nproc) / 4 + 1))

# mutate FILE OLD NEW has the next builds replace OLD.
mutate() {
	local text
	text=$(<"$1")
	if [[ $text != *"$2"* ]]; then
		echo "$1 no longer holds: $2" >&2
		exit 2
	fi
	mutant="$1, without $2" overlay=$scratch/$((++mutants)).json
	printf '%s\n' "${text/"$2"/"$3"}" >"$overlay.go"
	printf '{"Replace": {"%s": "%s"}}' "$PWD/$1" "$overlay.go" >"$overlay"
}

# trial COMMAND... runs beside a few others, with a folder of its own. It passes only if it reports a catch.
trial() {
	! $patterns_only || return 0
	while (($(jobs -rp | wc -l) >= at_once)); do wait -n || true; done
	folder=$scratch/trial-$((++trials))
	mkdir "$folder"
	echo "MISSED, since its trial did not end: $mutant" >"$folder/verdict"
	"$@" &
}

report() {
	if [[ -n $2 ]]; then
		echo "caught by $1: ${2:0:150}"
	else
		echo "MISSED by $1: $mutant"
	fi >"$folder/verdict"
}

try_seeds() {
	local step=100 most=4000 first found=
	go build -overlay "$overlay" -o "$folder/simulate" ./internal/lab/sim/simulate
	# Some mutants show in only one seed of 200, and any change to the code changes which.
	for ((first = 1; first < most; first += step)); do
		GOMAXPROCS=8 "$folder/simulate" -seed $first -count $step "${@:2}" >"$folder/output" 2>&1 || true
		found=$(grep -m 1 -oE "seed [0-9]+: ($1) at .*" "$folder/output") && break
	done
	report "random seeds" "$found"
}

try_test() {
	go test -tags faults -vet=off -overlay "$overlay" -run "^$1\$" ./internal/lab/sim >"$folder/output" 2>&1 || true
	report "$1" "$(grep -m 1 -oE "seed [0-9]+: ($2) at .*" "$folder/output")"
}

# random CHECK [FLAG...] demands that CHECK fails on some of the first seeds.
random() { trial try_seeds "$@"; }

# directed TEST CHECK demands that TEST fails on CHECK.
directed() { trial try_test "$@"; }

# Without the lock rule.
mutate internal/replica/consensus/machine.go 'locked := !m.lock.Value.IsZero()' 'locked := false'
random 'the lock rule|one block a height' -coalition
directed TestLockHoldsAgainstARivalProposalAfterAHiddenCommit 'one block a height'

# Without the signer's fork guard.
mutate internal/replica/signer/rules.go 'if b.Fork < last.Fork {' 'if false {'
directed TestSignerRefusesALowerForkThatAStaleAnchorAsksFor 'no signature for a lower fork'

# Without the wait for a quorum to save a reset.
mutate internal/replica/duty/publish/resets.go 'p.Permit.QuorumHasSavedReset() {' 'p.Permit.Freshness.Fresh() {'
directed TestClientsHearOfNoResetThatNoQuorumHasSaved 'no client hears of a reset that a restore can lose'

mutate internal/replica/duty/vote/cast.go 'v.Permit.QuorumHasSavedReset() {' 'v.Freshness.Fresh() {'
directed TestNobodySignsForAResetThatNoQuorumHasSaved 'no signature for a reset that a restore can lose'

# Without a follower's wait for the blocks that words reach.
mutate internal/replica/follow/lease.go ' && w.Reach <= v.Published.Height' ''
directed TestAFollowerAmongLiarsSaysThatItIsCutOff 'a follower is current or says so'

# Without the check of a word's signature.
mutate internal/replica/follow/lease.go 'case len(forged) == 0:' 'case true:'
directed TestAFollowerAmongLiarsSaysThatItIsCutOff 'a follower is current or says so'

# Without the nonce check.
mutate internal/payments/ledger/standing.go 'case nonce == sender.Nonce:' 'case true:'
random 'a payment applies once'

# Without the table of orders.
mutate internal/payments/ledger/standing.go 'case r.known[i].met&ownRecord != 0 || r.fresh.has(own):' 'case r.fresh.has(own):'
random 'an order enters once|a payment applies once' -orders

# Without the table's floor.
mutate internal/payments/ledger/standing.go 'if since <= r.table.Floor() {' 'if false {'
random 'an order enters once|a payment applies once' -orders

# Without stops.
mutate internal/payments/ledger/standing.go 'case r.known[i].met&stopRecord != 0 || key.InSeries() && r.fresh.hasStop(stop):' 'case r.fresh.hasStop(stop) && false:'
random 'no row follows its stop' -orders

# Without the anchor's overdue check.
mutate internal/anchor/reset.go '(e.Epoch != nil && l.RequiredNext' '(false && l.RequiredNext'
random 'proofs include overdue registrations'

# Without the voters' defence of the carry.
mutate internal/replica/duty/judge/welcome.go 'verdict := verdictOf(j.Orphans.Carry.Judge(block))' 'verdict := consensus.Accept'
random 'no receipt is revoked'

# Without sitting out after a lost signing record.
mutate internal/replica/startup/guard.go 'm.marks = m.marks.WithFloor(g.fork, g.bound)' 'g.bound = 0'
directed TestWipedValidatorSitsOutTheHeightThatItVotedAt 'no double signing'

# Without the signing record's witness.
mutate internal/replica/signer/signer.go 'if s.said != Vouched ||' 'if s.said != Vouched && false ||'
directed TestADiskSnapshotCommitsNoSecondBlock 'no double signing|one block a height'

# Without a memory to vouch for a signer's record.
mutate internal/replica/signer/keeper.go '(!k.sound() && a.Witness != Vouched)' 'false'
directed TestNoSnapshotCommitsASecondBlockBesideASigner 'no double signing|one block a height'

# Without a new name for a record that only one machine vouches for.
mutate internal/replica/signer/keeper.go '&& !r.Name.IsZero() {' '&& false {'
directed TestAMoveThatIsRolledBackCommitsNoSecondBlock 'no double signing|one block a height'

# Without the anchor's listing of signing records.
mutate internal/replica/startup/listing.go 'if !m.marks.Name.IsZero() || (' 'if ('
directed TestAKeyThatReturnsToItsOldMachineCommitsNoSecondBlock 'no double signing|one block a height'

# Without the signer's sync.
mutate internal/replica/signer/record.go 'file.Sync()' 'error(nil)'
directed TestAPowerCutTakesNoSignatureFromTheRecord 'the script'

# Without a steady pace of blocks.
mutate internal/replica/pace/due.go 'grid := chain.Time(' 'grid := 3 * chain.Time('
random 'fresh payments wait as long as ever'

# Without history's doubt about orders from before it begins.
mutate internal/payments/history/orderfate.go 'if !h.line.startsBefore(q.Since) {' 'if false {'
random 'the receipt table' -orders

# Without the group's check that its leader still leads.
mutate internal/anchor/service/fresh.go 's.port.Read(s.turn.id, r.number)' '_ = s.Confirm(r.number)'
directed TestADeposedLeaderSignsNothing 'the script'

# Without the changes that an earlier group may have committed.
mutate internal/anchor/service/machine.go 'if len(c.Change.Entries) > 0 {' 'if false {'
directed TestAGroupKeepsASetThatOnlyItHasHeardOf 'the members sign one history'

# Without the hand-back of notices.
mutate internal/anchor/service/rollcall.go 'if c.LacksWord(SavedBy(h)) {' 'if false {'
directed TestRestoresThatLoseEntriesKeepEveryFinalBlock 'anchored blocks stay'

# Without the hand-back of commits.
mutate internal/anchor/authority/commits.go 'return c.authority.CountsCommits() &&' 'return false &&'
directed TestRestoresAtTenBlocksASecondKeepEveryFinalBlock 'anchored blocks stay'

# Without the withdrawal of a late notice.
mutate internal/anchor/authority/epochs.go 'return now.Add(d.timing.overrun)' 'return false && now.Add(d.timing.overrun)'
directed TestNoChangeOfLeaderUndoesADeadline 'no deadline is undone'

# Without the wait for a quorum to save a change of rules.
mutate internal/anchor/service/enacting.go 'case en.savedByQuorum() <= last.Index:' 'case false:'
directed TestAChangeOfRulesOutlivesARestoreAtEachStep 'a change of rules takes effect once'

# Without the promise of the next epoch's length.
mutate internal/anchor/authority/epochs.go '(now).Add(a.log.NextEpochLength())' '(now).Add(a.log.Rules().Epoch)'
random 'no deadline moves earlier' -rules

# Without the group's agreement on a notice that changes the set.
mutate internal/anchor/authority/pending.go 'block == nil || block.Cursor != ps.log.Required() || ps.announced != nil ||' 'block == nil ||'
directed TestRestoresWithSeveralNoticesOutKeepEveryFinalBlock 'what the anchor acknowledged stays'

# Without the check that a batch's change of rules was enacted.
mutate internal/payments/store/rules.go 'amends && !slices.Contains(enacted, change) {' 'amends && false && !slices.Contains(enacted, change) {'
random 'only a quorum changes the rules' -rules

# Without the wait for a quorum to save a movement.
mutate internal/anchor/service/escrow.go 's.savedByQuorum())' 's.authority.Log().Len())'
directed TestAMovementOutlivesARestoreAtEachStep 'no restore loses a confirmed movement'

# Without the memory of deposits' IDs.
mutate internal/anchor/authority/deposits.go 'd.newest[list] = d.Rows' ''
random 'a deposit is credited once' -money

# Without the claims that a proof's ledger had yet to make.
mutate internal/anchor/authority/escrow.go 'if m.Exit == exit {' 'if false {'
random 'only what is final leaves, and once' -money

# Without the memory of the hour's claims.
mutate internal/anchor/escrow.go 'e.Outflow.With(m.Amount, entry.Time)' 'nil'
random 'the outflow is capped' -money

# Without the check that a batch's movements are the log's.
mutate internal/payments/store/escrow.go 'admitSupply(supply chain.Supply) error {' $'admitSupply(supply chain.Supply) error {\nsupply = chain.Supply{}'
random "the supply is the escrow's" -money

# Without the movements that are due after a reset.
mutate internal/anchor/escrow.go 'return min(e.Due, e.Confirmed)' 'return 0'
directed TestNoProposerPassesTheDepositsThatAResetDiscarded 'movements go before the payments of a new fork'

# Without a lasting record's memory of its steps.
mutate internal/payments/ledger/judgeorder.go ' || j.order.Steps.Has(j.t.Step())' ''
random 'an order enters once' -transactions

# Without the stamp that keeps an ID to one date.
mutate internal/payments/ledger/judgeorder.go 'j.met&stampRecord != 0 || ' ''
random 'an order enters once' -transactions

# Without the check of who controls an account.
mutate internal/payments/ledger/judgegrants.go '!p.settings.Controls(p.Account, p.Keyholders)' 'false'
random 'batches are valid' -transactions

# Without the comparison of a transaction's entries with what it did.
mutate internal/payments/ledger/execute.go '!mixed.holds(i, &w.payments[k], e.effect)' 'false'
random "a transaction's entries explain its balances" -transactions

# Without the wait for a rescue's witnesses.
mutate internal/anchor/service/notices.go ' || n.turn.suspending.lacksWitnesses() {' ' {'
directed TestNoBlockOfARescueIsFinalUntilItHasWitnesses 'the script'

# Without a forced withdrawal's yielding to a reset, or the voters' check that there was one.
mutate internal/payments/ledger/force.go 'entry.IsStale(), ' ''
directed TestAForcedWithdrawalNeverTakesWhatARevokedPaymentHadSpent "a forced withdrawal is its controller's, and yields to a reset"

mutate internal/replica/duty/mandate/movements.go 'case m.mistakesFork(batch):' 'case false:'
directed TestNoProposerFailsAForcedWithdrawalForAResetThatNeverCame "a forced withdrawal is its controller's, and yields to a reset"

# Without the voters' refusal of a merchant's order of several steps.
mutate internal/replica/duty/mandate/movements.go 'case m.Store.RefusesAsFresh(batch.Ref()):' 'case false:'
directed TestNoProposerLetsAMerchantTrapAHold 'the script'

# Without the members' notes of a closing.
mutate internal/anchor/service/closing.go 'lost != nil {' 'false {'
directed TestOneMembersNoteKeepsAChainClosed 'nothing is final after the closing'

# Without the rule that a node which has taken over names its partner until that very roll call has ended.
mutate internal/replica/anchorcopy/feed.go 'return ended == roll }' 'return ended == roll || anchor.RollOutranks(ended, roll) }'
directed TestARollCallWithAnEarlierNameStillWaitsForBothNodes 'the members sign one history'

# With a block from parts that has another date than theirs, that they never promised, or that lacks their payments.
mutate internal/replica/duty/courier/drafts.go 'draft.Finish(work.Time)' 'draft.Finish(work.Time + 1)'
directed TestBatchesCrossWhileTheirParentsArePrecommitted 'votes are for proposed blocks'

mutate internal/replica/spread/drafts.go 'p.step.Last && p.step.Proposes' 'p.step.Last'
directed TestAPartThatPromisesNoBlockGetsNoVote 'votes are for proposed blocks'

mutate internal/replica/duty/courier/drafts.go 'err = draft.Append(work.Servings...)' 'if own { err = draft.Append(work.Servings...) }'
directed TestBatchesCrossWhileTheirParentsArePrecommitted 'votes are for proposed blocks'

# With an early cut that asks about registrations at its parent's height.
mutate internal/replica/duty/propose/ahead.go '!p.Admit.HasRipe()' 'p.Admit.Child(false).Cursor == p.Chain.Head().Cursor'
directed TestAnEarlyCutLeavesOutNoRegistrationThatVotersInsistOn 'the script'

# Without the heights that are never ceded, or the limit on the time between them.
mutate internal/replica/cede/cede.go 'return height%lap == 0' 'return false'
directed TestLiarsThatHaveEveryCededTurnKeepToTheBoundOnHostileTurns 'the script'

mutate internal/replica/cede/cede.go 'now.Sub(m.lapBegan) >= slowLap' 'false'
directed TestLiarsThatHaveEveryCededTurnKeepToTheBoundOnHostileTurns 'the script'

wait
$patterns_only || cat "$scratch"/trial-*/verdict
! grep -rq --include=verdict ^MISSED "$scratch"
