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
	local began=$SECONDS output niceness=5 memory=3GiB
	[[ $1 =~ $unsplit ]] && niceness=0 memory=6GiB
	[[ $1 =~ ThousandValidators ]] && memory=16GiB
	if output=$(GOMEMLIMIT=$memory GOMAXPROCS=8 nice -n $niceness "$scratch/sim.test" -test.parallel 3 -test.timeout 60m -test.run "^$1\$" -part "$2" 2>&1); then
		echo "$((SECONDS - began)) s $1 $2" >>"$scratch/passed"
	else
		printf '%s\n' "$output"
		echo "FAIL: $1 $2" | tee -a "$scratch/failed"
	fi
}
export -f one

# These run their cases with inParts, and get so many processes.
declare -A parts=(
	[TestSeeds]=14 [TestSeedsThatOnceFailed]=8 [TestRoundSkewHaltsTheChain]=4
	[TestABurstAndAFloodDoNotStallAThinGraph]=4 [TestAFloodDoesNotStallAThinGraph]=4
)
# The longest start first, or the run would end with one of them alone. Those with one long case come before all, and get the cores first.
export unsplit='RoundSkew|ThreeHundred|Thousand'
long='^TestSeeds|ThinGraph'
tests=$("$scratch/sim.test" -test.list '^(Test|Fuzz)' | grep -vE "${1:-^$}")
for test in $(grep -E "$unsplit" <<<"$tests"; grep -E "$long" <<<"$tests"; grep -vE "$unsplit|$long" <<<"$tests"); do
	seq -f "$test %g/${parts[$test]:-1}" "${parts[$test]:-1}"
done >"$scratch/all"
touch "$scratch/passed" "$scratch/failed"
xargs -P $((($(nproc) + 1) / 2)) -n 2 bash -c 'one "$1" "$2"' _ <"$scratch/all"

sort -rn "$scratch/passed" | sed -n 1,5p
cat "$scratch/failed"
passed=$(wc -l <"$scratch/passed")
echo "$passed passed, $(wc -l <"$scratch/failed") failed"
((passed == $(wc -l <"$scratch/all")))
