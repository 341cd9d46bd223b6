"""A tag belongs to a publisher, whatever its name becomes."""

from harness import run_zenith
from harness.keys import change_keys, generate_key


def test_tag_follows_its_publisher_through_a_renaming_and_a_new_key(cluster):
    def add_key(key_name, publisher_name):
        change_keys(cluster, "add", keys[key_name][1], "--publisher", publisher_name,
                    "--prefix=/app")

    def run_tag(key_name, *arguments, **options):
        return run_zenith("tag", cluster.origin.url, *arguments, "--key", keys[key_name][0],
                          **options)

    cluster.start_origin()
    keys = {name: generate_key(cluster, name) for name in ("first", "next", "other")}
    add_key("first", "ci")
    tagged_revision = str(cluster.publish({"file": "1"}, "app")["revision"])
    for tag in ("stable", "testing"):
        run_tag("first", tag, tagged_revision)
    add_key("first", "gcc-ci")
    add_key("other", "ci")
    cluster.run_publisher_command("gc", "--keep=0")
    refusal = run_tag("other", "stable", "--delete", expected_exit_code=1).stderr
    assert "an earlier publisher of that name" in refusal
    run_tag("first", "stable", "--move-tag")
    add_key("next", "gcc-ci")
    run_tag("next", "testing", "--move-tag")
    run_tag("other", "testing", "--delete", expected_exit_code=1)
    run_tag("next", "stable", "--delete")
