#!/usr/bin/env bash
# Usage: time_operations.sh ZENITH_BINARY SOURCE_DIRECTORY
# Times commands on a new repository of format 2, with an origin, three replicas and a proxy on
# loopback. Prints each command's median, minimum and maximum in milliseconds. Needs root.
set -euo pipefail
[ -v IS_ISOLATED ] ||
  IS_ISOLATED=1 exec unshare --mount --net --pid --kill-child --mount-proc "$0" "$@"
ip link set lo up
zenith=$(realpath "$1")
source_directory=$(realpath "$2")
work_directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf --one-file-system "$work_directory"' EXIT
cd "$work_directory"
export XDG_STATE_HOME=$PWD/state TMPDIR=$PWD/tmp
origin=http://127.0.0.1:8000
replicas=http://127.0.0.1:8001,http://127.0.0.1:8002,http://127.0.0.1:8003
trust=(--trust "$PWD/keys/root.pub")
client=("${trust[@]}" --proxy http://127.0.0.1:3128 --no-trace-reports)
publisher=(--key keys/publisher.key)

# Usage: measure NAME COUNT COMMAND...
# Runs COMMAND COUNT times, each after $SETUP, which is not timed.
measure() {
  local durations_us=() start_us
  for ((iteration = 0; iteration < $2; iteration++)); do
    ${SETUP:-true}
    start_us=${EPOCHREALTIME/./}
    "${@:3}" >/dev/null 2>errors || { echo "$1 failed: $(tail -c 200 errors)" && return; }
    durations_us+=($((${EPOCHREALTIME/./} - start_us)))
  done
  printf '%s\n' "${durations_us[@]}" | sort -n | awk -v name="$1" '{ ms[NR] = $1 / 1000 }
    END { printf "%s %.1f (%.1f-%.1f)\n", name, ms[int((NR + 1) / 2)], ms[1], ms[NR] }'
}

# Usage: start_server NAME ARGUMENT...
start_server() {
  "$zenith" "${@:2}" >"$1.log" 2>&1 &
  timeout 20 sh -c 'until grep -qs listening "$0"; do sleep 0.05; done' "$1.log"
}

write_random_file() { head -c 4096 /dev/urandom >random_file; }

publish_purge_target() {
  write_random_file
  "$zenith" publish $origin random_file --path "target$iteration" "${publisher[@]}" >/dev/null 2>&1
  sleep 1
}

purge_target() { "$zenith" purge $origin "target$iteration" "${publisher[@]}"; }

remove_image() { rm -f image && sync; }

mount_with_empty_cache() {
  ! mountpoint -q mount || umount mount
  "$zenith" mount $replicas mount "${client[@]}" --cache "$(mktemp -d)" >/dev/null 2>&1
  sync
}

mkdir mount tmp
"$zenith" init origin --name bench --keys keys --format-version 2 >/dev/null
start_server origin origin origin --listen 127.0.0.1:8000 --key keys/signing.key \
  --replica ${replicas//,/ --replica }
for index in 1 2 3; do
  start_server replica$index replica replica$index --listen 127.0.0.1:800$index "${trust[@]}" \
    --upstream $origin
done
start_server proxy proxy proxy --listen 127.0.0.1:3128 --allow ${replicas//,/ --allow }
write_random_file
"$zenith" publish $origin random_file --path file "${publisher[@]}" >/dev/null 2>&1
find "$source_directory" -type f -exec cat {} + >/dev/null
sync

measure publish_tree 1 "$zenith" publish $origin "$source_directory" --path release "${publisher[@]}"
sync && sleep 1
SETUP=write_random_file measure publish_file 11 \
  "$zenith" publish $origin random_file --path file "${publisher[@]}"
SETUP=remove_image measure export_squashfs 1 \
  "$zenith" export $replicas release "${trust[@]}" --format squashfs --output image
SETUP=mount_with_empty_cache measure prefetch_cold_proxy 1 "$zenith" prefetch mount/release
SETUP=mount_with_empty_cache measure prefetch_warm_proxy 3 "$zenith" prefetch mount/release
measure prefetch_cached 3 "$zenith" prefetch mount/release
measure ls_first 1 ls -lR mount/release
measure ls_warm 3 ls -lR mount/release
measure find_warm 5 find mount/release
measure run 21 "$zenith" run mount -- true
[ "$(find mount/release | wc -l)" = "$(find "$source_directory" | wc -l)" ] ||
  echo "the mount and SOURCE_DIRECTORY differ in their entry counts"
umount mount
measure exec 11 "$zenith" exec $replicas "${client[@]}" --at /absent/sw -- true
SETUP=publish_purge_target measure purge 1 purge_target
