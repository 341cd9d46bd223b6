#!/usr/bin/env bash
# A transaction builds a plugin against build 1. Another deletes all files, keeps the directories, and copies build 2, whose
# share/data has the same content and mtime.
# Expected: exit code 4 (docs/transactions.md, Conflicts). With `control`, share/data has a new mtime.
source "$(dirname "$(readlink -f "$0")")/lib/publishing.sh" || exit 2
mkdir source/bin source/lib source/share; echo 1 | tee source/bin/tool source/share/data >source/lib/core.so
touch -d 2020-01-01 source/share/data
publish_source source app || fail_setup
mount_repository $origin_url
run_transaction mnt/app --dry-run -- cp mnt/app/lib/core.so mnt/app/lib/plugin.so &>/dev/null || fail_setup
echo 2 | tee source/bin/tool >source/lib/core.so
[ "${1:-}" = control ] && touch source/share/data
run_transaction mnt/app -- sh -ec 'find mnt/app -type f -delete; cp -a source/* mnt/app' >/dev/null || fail_setup
run_transaction mnt/app --resume temporary/zenith-transaction-* -- true
exit_code=$?
echo "exit code $exit_code; library of build $(print_published_file app/lib/core.so), plugin of build $(print_published_file app/lib/plugin.so)"
[ $exit_code -eq 4 ]
