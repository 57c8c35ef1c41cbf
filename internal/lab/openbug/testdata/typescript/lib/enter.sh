# Sourced by each repro, from the root of a checkout. It builds what a script needs outside the checkout,
# and runs the script in a network namespace of its own. Builds of the TypeScript client are cached by their sources' hash.
REPO=$(realpath "${REPO:-$PWD}")
lib=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
cache=${KESTREL_CACHE:-${TMPDIR:-/tmp}/kestrel-repro-typescript-$(id -u)}
released=10d83d2
failed() { echo "HARNESS FAILED: $1"; exit 2; }
built=$(mktemp -d) && mkdir -p "$cache" || failed "can't make a folder"
trap 'rm -rf "$built"' EXIT
if [ -z "${KESTREL:-}" ]; then
  go build -C "$REPO" -o "$built/kestrel" ./cmd/kestrel || failed "can't build kestrel"
  KESTREL=$built/kestrel
fi
KESTREL=$(realpath "$KESTREL"); export KESTREL

# build_client SOURCES prints the folder of the built client.
build_client() {
  local parts='src package.json package-lock.json tsconfig.json tsconfig.build.json .npmrc' out
  out=$cache/ts-$(cd "$1" && find $parts -type f | sort | xargs sha256sum | sha256sum | cut -c1-16)
  ( flock 9
    [ -e "$out/done" ] && exit
    rm -rf "$out" && mkdir "$out" && (cd "$1" && cp -r $parts "$out") && chmod -R u+w "$out" &&
      cd "$out" && npm ci && npm run build && touch done
  ) 9>"$out.lock" >&2 && echo "$out"
}
with_typescript() {
  KESTREL_TS=$(build_client "$REPO/clients/typescript") || failed "can't build the TypeScript client"
  export KESTREL_TS
}
with_old_typescript() {
  git -C "$REPO" archive $released clients/typescript | tar -x -C "$built" &&
    KESTREL_OLD_TS=$(build_client "$built/clients/typescript") || failed "can't build the TypeScript client of $released"
  export KESTREL_OLD_TS
}
with_old_kestrel() {
  export KESTREL_OLD=${KESTREL_OLD:-$KESTREL-$released}
  [ -x "$KESTREL_OLD" ] && return
  KESTREL_OLD=$cache/kestrel-$released
  [ -x "$KESTREL_OLD" ] && return
  mkdir "$built/old" && git -C "$REPO" archive $released | tar -x -C "$built/old" &&
    go build -C "$built/old" -o "$built/kestrel-old" ./cmd/kestrel && mv "$built/kestrel-old" "$KESTREL_OLD" || failed "can't build $released"
}
# with_go FILE builds a user's program against the checkout's library, as docs/wallets.md says.
with_go() {
  export KESTREL_PROGRAM=$built/program/program
  mkdir "$built/program" && cp "$1" "$built/program/main.go" && cat "$REPO/go.sum" >"$built/program/go.sum" && (
    cd "$built/program" && sed 's/^module .*/module program/' "$REPO/go.mod" >go.mod &&
      go mod edit -require harbor.example/kestrel@v0.0.0 -replace "harbor.example/kestrel=$REPO" && go build -mod=mod -o program .
  ) || failed "can't build the Go program"
}
run() {
  local as_root=; [ "$(id -u)" = 0 ] || as_root=-r
  unshare $as_root -n true || failed "can't make a network namespace"
  unshare $as_root -n bash -c 'ip link set lo up || exit 2; exec node "$@"' - "$@"
}
