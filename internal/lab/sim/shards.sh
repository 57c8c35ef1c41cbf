#!/usr/bin/env bash
# Runs each of the simulator's tests, with the faults tag, in a process of its own. In one process the large
# worlds share a heap, and collecting it doubles the work. An argument is a pattern of tests to leave out.
set -euo pipefail
cd "$(dirname "$0")"
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
export scratch
go test -c -tags faults -o "$scratch/sim.test" .

one() {
	local began=$SECONDS output
	if output=$(GOMAXPROCS=8 "$scratch/sim.test" -test.parallel 3 -test.timeout 60m -test.run "^$1\$" 2>&1); then
		echo "$((SECONDS - began)) s $1" >>"$scratch/passed"
	else
		printf '%s\n' "$output"
		echo "FAIL: $1" >>"$scratch/failed"
	fi
}
export -f one

# The longest start first, or the run would end with one of them alone.
longest='^TestSeeds|ThinGraph|RoundSkew|ThreeHundred|Thousand'
tests=$("$scratch/sim.test" -test.list '^(Test|Fuzz)' | grep -vE "${1:-^$}")
touch "$scratch/passed" "$scratch/failed"
{ grep -E "$longest" <<<"$tests" && grep -vE "$longest" <<<"$tests"; } | xargs -P $((($(nproc) + 1) / 2)) -n 1 bash -c 'one "$1"' _

sort -rn "$scratch/passed" | sed -n 1,5p
cat "$scratch/failed"
passed=$(wc -l <"$scratch/passed")
echo "$passed passed, $(wc -l <"$scratch/failed") failed"
((passed == $(wc -l <<<"$tests")))
