# Sourced by each repro. Runs a script in network and mount namespaces of its own, with its own /dev/shm.
# With RELEASE set to a commit, it builds that as $OLD, unless $OLD is given. With KEEP set it leaves the work folder.
enter() {
  work=$(mktemp -d) || exit 2
  [ -n "${KEEP:-}" ] && echo "work folder: $work" || trap 'rm -rf "$work"' EXIT
  if [ -z "${KESTREL:-}" ]; then go build -o "$work/kestrel" ./cmd/kestrel || exit 2; KESTREL=$work/kestrel; fi
  if [ -n "${RELEASE:-}" ] && [ -z "${OLD:-}" ]; then
    mkdir "$work/old" && git archive "$RELEASE" | tar -x -C "$work/old" && go build -C "$work/old" -o "$work/kestrel-old" ./cmd/kestrel || exit 2
    OLD=$work/kestrel-old
  fi
  [ "$(id -u)" = 0 ] && ns=-nm || ns=-rnm
  mkdir "$work/mem"
  KESTREL=$KESTREL OLD=${OLD:-} WORK=$work unshare $ns bash -c '
    ip link set lo up && mount -t tmpfs mem "$WORK/mem" && mount -t tmpfs shm /dev/shm || exit 2
    export NO_PROXY=127.0.0.0/8
    exec node "$@"' - "$@"
  # The rig exits 10 for a bug, so that no failure of node or unshare passes for one.
  case $? in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
}
