"""A mount fetches only the catalogs that it walks, and only the files that it reads."""

import io
import os
import tarfile

from .scenario import MIB, generate_files, list_object_paths

DIRECTORY_COUNT = 60
FILES_PER_DIRECTORY = 1000


def record_object_replies(relay):
    exchanges = []
    relay.reply_filters.append(
        lambda exchange: exchange.is_object_request() and exchanges.append(exchange))
    return exchanges


def count_reply_bytes(exchanges):
    return sum(len(exchange.reply_body) for exchange in exchanges)


def write_archive(path):
    with tarfile.open(path, "w", format=tarfile.USTAR_FORMAT) as archive:
        for index in range(DIRECTORY_COUNT * FILES_PER_DIRECTORY):
            member = tarfile.TarInfo("%d/%d" % divmod(index, FILES_PER_DIRECTORY))
            content = b"%d" % index
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))
    return path


def test_change_to_one_directory_costs_a_mount_few_catalogs(cluster, start_relay, tmp_path):
    relay = start_relay(cluster.start_origin())
    cluster.publish(write_archive(tmp_path / "tree.tar"), "tree")
    catalog_bytes = sum(path.stat().st_size for path in list_object_paths(cluster.origin.directory)
                        if path.read_bytes().startswith(b"ZCAT"))
    replies = record_object_replies(relay)
    mount = cluster.start_mount(sources=[relay])
    assert (mount.path / "tree/7/7").stat().st_size == len("7007")
    assert 0 < count_reply_bytes(replies) < catalog_bytes / 10

    for index in range(DIRECTORY_COUNT):
        assert len(os.listdir(mount.path / f"tree/{index}")) == FILES_PER_DIRECTORY
    replies.clear()
    mount.wait_for_revision(cluster.publish({"7": "new"}, "tree/7", "--overlay")["revision"])
    for index in range(DIRECTORY_COUNT):
        assert len(os.listdir(mount.path / f"tree/{index}")) == FILES_PER_DIRECTORY
    assert (mount.path / "tree/7/7").stat().st_size == len("new")
    assert 0 < count_reply_bytes(replies) < catalog_bytes / 10


def test_walk_fetches_no_pack_and_one_read_fetches_one_file(cluster, start_relay):
    relay = start_relay(cluster.start_origin())
    files = generate_files(seed=6, file_count=24, file_size=MIB)
    cluster.publish(files, "release")
    replies = record_object_replies(relay)
    directory = cluster.start_mount(sources=[relay]).path / "release"
    assert [path.stat().st_size for path in directory.iterdir()] == [MIB] * len(files)
    assert count_reply_bytes(replies) < MIB / 10
    assert (directory / "file-5").read_bytes() == files["file-5"]
    # The file lies in at most two packs of about 2 MiB.
    assert MIB <= count_reply_bytes(replies) < 5 * MIB
