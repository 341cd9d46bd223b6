# Runs in the virtual machine of scripts/test-aarch64, under busybox sh -e, with the package installed.
cd /tmp
date -s 2027-01-01 >/dev/null # The machine has no real-time clock.
url=http://127.0.0.1:8000

# Usage: expect DESCRIPTION EXPECTED ACTUAL
expect() {
  [ "$2" = "$3" ] || { echo "FAILED: $1: expected '$2', got '$3'" && tail -n 20 cache*/mount.log && exit 1; }
  echo "passed: $1"
}

wait_until() {
  deadline=$(($(date +%s) + 120))
  until eval "$1"; do
    [ "$(date +%s)" -lt $deadline ] || { echo "FAILED: timed out: $1" && tail -n 20 origin.log cache*/mount.log && exit 1; }
    sleep 0.1
  done
}

get_metric() { zenith status "$1" --metrics | awk -v name="$2" '$1 == name { print $2 }'; }

expect "the machine" "aarch64 64" "$(uname -m) $(awk '/^KernelPageSize/ { print $2; exit }' /proc/self/smaps)"
mkdir -p source/bin source/lib /sw /second /etc
printf 'root:x:0:0::/:/bin/sh\nbatch:x:4100:4100::/tmp:/bin/sh\n' >/etc/passwd
echo batch:x:4100: >/etc/group
# Sizes around both page sizes and the block size, with different content in each file.
for size in 0 1 4095 4096 4097 65535 65536 65537 131071 131073 1000000; do
  for index in $(seq 8); do tail -c +$((size % 1000 + index)) /bin/busybox | head -c $size >source/lib/$size-$index; done
done
for index in $(seq 3000); do echo $index >source/lib/a-name-that-fills-the-pages-of-a-listing-$index; done
cp /bin/busybox source/bin/
echo one >source/version
read_files='cd $0 && sha256sum bin/* lib/[0-9]* && cat lib/a-*7 && ls lib'
checksum=$(sh -c "$read_files" source | sha256sum)

zenith init origin --name arm --keys keys >/dev/null
cp keys/root.pub /root.pub && chmod 644 /root.pub
zenith origin origin --listen 127.0.0.1:8000 --key keys/signing.key >origin.log 2>&1 &
wait_until "grep -qs listening origin.log"
zenith publish $url source --path app/v1 --key keys/publisher.key >/dev/null 2>&1
zenith mount $url /sw --trust /root.pub --cache cache
expect "a pinned job" "$checksum" "$(zenith run /sw -- sh -c "$read_files" /sw/app/v1 | sha256sum)"
expect "a mapped program" mapped "$(zenith run /sw -- /sw/app/v1/bin/busybox echo mapped)"

# The origin may keep the first report only as a candidate.
zenith mount $url /second --trust /root.pub --cache cache1
expect "a second job" "$checksum" "$(zenith run /second -- sh -c "$read_files" /second/app/v1 | sha256sum)"
wait_until "zenith profile list $url --trust /root.pub | grep -q app/v1"
umount -l /second
zenith mount $url /second --trust /root.pub --cache cache2
expect "a job with a trace" "$checksum" "$(zenith run /second -- sh -c "$read_files" /second/app/v1 | sha256sum)"
wait_until '[ "$(get_metric /second zenith_mount_preloaded_bytes_total)" != 0 ]'
expect "preloaded pages" "$checksum" "$(sh -c "$read_files" /second/app/v1 | sha256sum)"

# As an ordinary user, through the set-user-ID launcher.
su batch -c "zenith run /sw -- sh -c 'touch started; until [ -e switched ]; do sleep 0.1; done; cat /sw/app/v1/version'" >job.out &
job_pid=$!
wait_until "[ -e started ]"
expect "the live tree before a switch" one "$(cat /sw/app/v1/version)"
echo two >source/version
zenith publish $url source --path app/v1 --key keys/publisher.key >/dev/null 2>&1
wait_until "grep -qx 2 /sw/.zenith/revision"
expect "the live tree after a switch" two "$(cat /sw/app/v1/version)"
kill -KILL "$(zenith status /sw --json | sed -n 's/.*"worker_pid": *\([0-9]*\).*/\1/p')"
touch switched
wait $job_pid
expect "a pinned job across a switch and a crash" one "$(cat job.out)"
expect "a reload" "reloaded at revision 2" "$(zenith reload /sw)"

zenith export $url app --trust /root.pub --format store --output store >/dev/null 2>&1
for source in $url file:///tmp/store; do
  expect "exec from $source" "$checksum" \
    "$(su batch -c "TMPDIR=/tmp zenith exec $source --trust /root.pub --at /absent/sw -- sh -c '$read_files' /absent/sw/app/v1" | sha256sum)"
done
