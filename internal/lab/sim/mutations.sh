#!/usr/bin/env bash
# Shows that the simulator's checks can fail. It takes one rule at a time out of
# a build, never out of the tree, and demands that the named check catches it.
set -euo pipefail
cd "$(dirname "$0")/../../.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
missed=0

# mutate FILE OLD NEW has the next builds replace OLD.
mutate() {
	local text
	text=$(<"$1")
	if [[ $text != *"$2"* ]]; then
		echo "$1 no longer holds: $2" >&2
		exit 2
	fi
	printf '%s\n' "${text/"$2"/"$3"}" >"$scratch/mutant.go"
	printf '{"Replace": {"%s": "%s"}}' "$PWD/$1" "$scratch/mutant.go" >"$scratch/overlay.json"
}

report() {
	if [[ -n $2 ]]; then
		echo "  caught by $1: ${2:0:150}"
	else
		echo "  MISSED by $1"
		missed=1
	fi
}

# random CHECK [FLAG...] demands that CHECK fails on some of the first seeds.
random() {
	local seeds=400 pattern="seed [0-9]+: ($1) at .*"
	go run -overlay "$scratch/overlay.json" ./internal/lab/sim/simulate -count $seeds "${@:2}" >"$scratch/output" 2>&1 || true
	report "$(grep -cE "$pattern" "$scratch/output") of $seeds seeds" "$(grep -oE "$pattern" "$scratch/output" | sort -k 2n | head -n 1)"
}

# directed TEST CHECK demands that TEST fails on CHECK.
directed() {
	go test -vet=off -overlay "$scratch/overlay.json" -run "^$1\$" ./internal/lab/sim >"$scratch/output" 2>&1 || true
	report "$1" "$(grep -m 1 -oE "seed [0-9]+: ($2) at .*" "$scratch/output")"
}

echo "without the lock rule"
mutate internal/replica/consensus/machine.go 'locked := !m.lock.Value.IsZero()' 'locked := false'
random 'the lock rule|one block a height' -coalition
directed TestLockHoldsAgainstARivalProposalAfterAHiddenCommit 'one block a height'

echo "without the signer's fork guard"
mutate internal/replica/signer/signer.go 'if b.Fork < last.Fork {' 'if false {'
directed TestSignerRefusesALowerForkThatAStaleAnchorAsksFor 'no signature for a lower fork'

echo "without the nonce check"
mutate internal/payments/ledger/execute.go 'case e.nonce(from) != p.Nonce:' 'case false:'
random 'a payment applies once'

echo "without the anchor's overdue check"
mutate internal/anchor/log.go 'if cutoff <= max(' 'if true || cutoff <= max('
random 'proofs include overdue registrations'

echo "without the voters' defence of the carry"
mutate internal/replica/judge.go 'verdict := r.judgeOrphans(block, round)' 'verdict := consensus.Accept'
random 'no receipt is revoked'

echo "without sitting out after a lost signing record"
mutate internal/replica/startup/guard.go 'm.marks = m.marks.WithFloor(g.fork, g.bound)' 'g.bound = 0'
directed TestWipedValidatorSitsOutTheHeightThatItVotedAt 'no double signing'

echo "without the signer's sync"
mutate internal/replica/signer/record.go 'file.Sync()' 'error(nil)'
random 'no double signing|the lock rule'

exit "$missed"
