// Shows a node a container's limit of memory. The limit is a plain file in that node's own mount namespace, so no real control group changes.
export function limitMemory(node, bytes) {
  const script = `mount -t tmpfs limits /sys/fs/cgroup
    v1=/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup) v2=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)
    mkdir -p "$v1" "$v2"
    echo ${bytes} | tee "$v1/memory.limit_in_bytes" > "$v2/memory.max"
    echo hierarchical_memory_limit ${bytes} > "$v1/memory.stat"
    GOMEMLIMIT=off exec "$@"`; // so small a limit would keep the collector busy
  node.under = ['unshare', '-m', 'sh', '-ec', script, '-'];
}
