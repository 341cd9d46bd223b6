"""Seeded random transactions with faults, compared with the same operations in a plain directory.

$ZENITH_TRANSACTION_SEEDS sets the number of seeds.
"""

import itertools
import os
import random
import re
import shutil
import stat
import subprocess
import sys

import pytest

from harness import random_operations
from harness.browsing import describe_published_tree
from harness.transactions import (  # noqa: F401 (fixtures)
    EXIT_CONFLICT, create_work_parent, make_command, make_transaction, mount_small_work_parent,
    run_command, wait_for_unlock)
from harness.trees import describe_tree, write_tree

SEED_COUNT = int(os.environ.get("ZENITH_TRANSACTION_SEEDS", 6))
PYTHON = f"PYTHONPATH={os.path.dirname(random_operations.__file__)} {sys.executable} -BS"
MAP_VICTIM = "import os, random_operations as r; r.fill_mapping('victim', 1 << 20, 7)"


def normalize_tree(tree):
    """Drops the mtimes that come from the clock."""
    limit = random_operations.MAX_EXPLICIT_SECONDS * 10**9
    return {path: (*entry[:3], min(entry[3], limit), *entry[4:]) for path, entry in tree.items()}


def get_content(entry):
    return entry and (stat.S_IFMT(entry[0]), entry[-1])


def merge_entries(path, base, ours, theirs):
    """Returns the only correct result of committing both changes of one entry."""
    if ours == base or theirs == base:
        return theirs if ours == base else ours
    assert all(entry and stat.S_ISDIR(entry[0]) for entry in (ours, theirs)), f"{path} conflicts"
    if get_content(base) != get_content(ours):
        assert ours[0] == theirs[0], f"the mode of {path} conflicts"
        return theirs
    return tuple(t if o == b else o for b, o, t in zip(base, ours, theirs))


class Scenario:
    """Applies each step to the work of a transaction and to the plain directory `local`."""

    def __init__(self, cluster, local, work_parent, seed):
        self.cluster, self.local, self.work_parent = cluster, local, work_parent
        self.generator = random.Random(seed)
        self.directory = cluster.start_mount().path / "tree"
        self.resume_options = []

    def run_transaction(self, script, *options):
        command = make_transaction(self.cluster, self.directory, "--threads=2", *options, "--",
                                   *make_command(self.directory, script))
        return subprocess.run(command, capture_output=True, text=True, timeout=600)

    def resume_work(self, script, *options):
        revision = self.cluster.origin.get_revision()
        result = self.run_transaction(script, *self.resume_options, *options)
        assert self.cluster.origin.get_revision() == revision + (result.returncode == 0)
        self.resume_options = []
        if result.returncode != 0:
            (work_directory,) = self.work_parent.glob("zenith-transaction-*")
            self.resume_options = ["--resume", work_directory]
            wait_for_unlock(work_directory)
        return result

    def make_script(self, operation_count):
        seed = self.generator.randrange(10**9)
        return f"{PYTHON} -m random_operations . {seed} {operation_count}"

    def apply_operations(self, final_command, *options, operation_count=120):
        script = self.make_script(operation_count)
        expected = run_command(make_command(self.local, script)).stdout
        result = self.resume_work(f"{script}; {final_command}", *options)
        assert result.stdout[: len(expected)] == expected, result.stderr
        return result

    def describe_published(self):
        return describe_published_tree(self.cluster, "tree")

    def reset_local_directory(self):
        """Like a publish, this turns hard links into separate files."""
        self.cluster.mounts[0].wait_for_revision(self.cluster.origin.get_revision())
        shutil.rmtree(self.local)
        run_command(["cp", "-a", "--no-preserve=links", self.directory, self.local])

    def commit_work(self):
        result = self.apply_operations("true", "--force")
        assert result.returncode == 0, result.stderr
        published = self.describe_published()
        assert normalize_tree(published) == normalize_tree(describe_tree(self.local))
        self.reset_local_directory()

    def fail_command(self):
        rebase_options = ["--rebase"] if self.resume_options else []  # Onto the same revision.
        assert self.apply_operations("exit 1", *rebase_options).returncode == 1

    def damage_file(self, command):
        """The work must stay unpublishable until the damaged files are written again."""
        assert self.apply_operations(command, "--force").returncode == 1
        (self.work_parent / "filler").unlink(missing_ok=True)
        errors = self.resume_work("true", "--force").stderr
        assert re.search('"/tree/victim".* may be incomplete', errors), errors
        script = "echo repaired >victim; touch ."
        run_command(make_command(self.local, script))
        # Old kernels may have had the writeback of an earlier operation pending at a kill.
        for path in re.findall('"/tree/([abc/]+)"', errors):
            script += f"; cp -p {self.local}/{path} {path}"
        assert self.resume_work(f"{script}; exit 1").returncode == 1

    def kill_view(self):
        self.damage_file(f'exec env {PYTHON} -c "{MAP_VICTIM}; os.kill(os.getppid(), 9)"')

    def fill_disk(self):
        write = self.generator.choice([f'{PYTHON} -c "{MAP_VICTIM}"', "head -c 1M /dev/zero >&3"])
        self.damage_file(f"exec 3>victim; cat /dev/zero >{self.work_parent}/filler || true; "
                         f"{write} || true")

    def commit_concurrently(self):
        self.commit_work()
        base = self.describe_published()
        self.apply_operations("exit 1", operation_count=self.generator.choice([3, 10, 40]))
        ours = describe_tree(self.local)
        other_script = self.make_script(self.generator.choice([3, 10, 40]))
        assert self.run_transaction(other_script, "--force").returncode == 0
        theirs = self.describe_published()
        result = self.resume_work("true", "--force")
        if result.returncode == 0:
            self.check_merge(base, ours, theirs)
        else:
            assert result.returncode == EXIT_CONFLICT, result.stderr
            self.check_rebase(base, ours, theirs)
        self.reset_local_directory()

    def check_merge(self, *trees):
        def remove_directory_mtimes(tree):
            return {path: (*entry[:3], 0, *entry[4:]) if stat.S_ISDIR(entry[0]) else entry
                    for path, entry in tree.items()}

        trees = list(map(remove_directory_mtimes, trees))
        merged = {path: merge_entries(path, *(tree.get(path) for tree in trees))
                  for path in itertools.chain(*trees)}
        expected = normalize_tree({path: entry for path, entry in merged.items() if entry})
        assert normalize_tree(remove_directory_mtimes(self.describe_published())) == expected

    def check_rebase(self, base, ours, theirs):
        is_forced = "would remove or replace" in self.resume_work("exit 1", "--rebase").stderr
        result = self.resume_work("true", "--rebase", "--force")
        if result.returncode != 0:
            assert "--rebase would lose" in result.stderr
            shutil.rmtree(self.resume_options.pop())
            self.resume_options = []
            return
        rebased = self.describe_published()
        base_contents = set(map(get_content, base.values()))
        for path, entry in ours.items():
            if get_content(entry) not in base_contents:
                assert get_content(rebased.get(path)) == get_content(entry), path
        # A file of the other commit may move with its directory. It may vanish only if the
        # transaction has written its name, which makes a conflict between two files.
        written_names = {os.path.basename(path) for path in {*base, *ours}
                         if ours.get(path) != base.get(path)
                         and get_content(ours.get(path)) != (stat.S_IFDIR, None)}
        rebased_contents = set(map(get_content, rebased.values()))
        for path, entry in theirs.items():
            if get_content(entry) not in base_contents and not is_forced:
                assert (get_content(entry) in rebased_contents
                        or os.path.basename(path) in written_names), path


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.sanitizers
def test_random_transactions_match_a_plain_directory(cluster, tmp_path, small_work_parent, seed):
    contents = {"/".join(names): str(names) * 999 for names in itertools.product("ab", repeat=3)}
    local = write_tree(tmp_path / "local", contents)
    cluster.start_origin()
    cluster.publish(local, "tree")
    scenario = Scenario(cluster, local, small_work_parent, seed)
    steps = [scenario.commit_work, scenario.kill_view, scenario.fill_disk,
             *[scenario.fail_command] * 2, *[scenario.commit_concurrently] * 4]
    scenario.generator.shuffle(steps)
    for run_step in [*steps, scenario.commit_work]:
        run_step()
