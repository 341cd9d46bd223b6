"""The installed tree: mount helper, systemd units, example configurations and alert rules."""

import re
import subprocess
import tomllib

import pytest

from harness.processes import PROJECT_ROOT, run_zenith

PACKAGING = PROJECT_ROOT / "packaging"


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    path = tmp_path_factory.mktemp("prefix")
    subprocess.check_call(["cmake", "--install", PROJECT_ROOT / "build/release", "--prefix", path])
    return path


def test_mount_helper_mounts_with_fstab_options(prefix, running_cluster, tmp_path):
    cluster = running_cluster
    cluster.publish({"file": "content"}, "/app")
    mount_point = tmp_path / "mount point"
    mount_point.mkdir()
    command = [prefix / "sbin/mount.zenith", cluster.replicas[0].url, mount_point, "-n", "-o"]
    options = (
        f"rw,_netdev,x-systemd.automount,trust={cluster.trust_key},cache={tmp_path}/a_b,"
        f"cache_size=1G,proxy={cluster.proxies[0].url},no-prefetch"
    )
    refused = subprocess.run([*command, options + ",suid"], capture_output=True, text=True)
    assert refused.returncode == 32 and "--suid" in refused.stderr

    subprocess.run([*command, options], check=True)
    try:
        assert (mount_point / "app/file").read_text() == "content"
        assert (tmp_path / "a_b").is_dir()
        subprocess.run([*command, options + ",remount"], check=True)
        assert (mount_point / "app/file").read_text() == "content"
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


@pytest.mark.parametrize("role", ["origin", "replica", "proxy", "gc", "metrics"])
def test_unit_runs_installed_program_without_privileges(prefix, role):
    unit = (prefix / f"lib/systemd/system/zenith-{role}.service").read_text()
    assert f"ExecStart={prefix}/bin/zenith {role} " in unit
    assert "\nUser=zenith\n" in unit


@pytest.mark.parametrize("name", ["origin.service", "replica.service", "gc.service", "gc.timer"])
def test_template_unit_differs_from_the_plain_one_only_in_its_instance(prefix, name):
    units = prefix / "lib/systemd/system"
    template = (units / f"zenith-{name.replace('.', '@.')}").read_text()
    assert name == "gc.timer" or "--config /etc/zenith/%i/" in template
    assert re.sub("( of |/|@)%i", "", template) == (units / f"zenith-{name}").read_text()


def test_revision_metrics_name_their_repository(cluster):
    cluster.start_origin()
    cluster.publish({"file": ""}, "app")
    assert cluster.origin.get_metric('zenith_repository_revision{repository="test"}') == 1
    mount = cluster.start_mount()
    assert mount.get_metric('zenith_client_adopted_revision{repository="test"}') == 1


@pytest.mark.parametrize("role", ["origin", "replica", "proxy", "mount", "gc", "metrics"])
def test_example_configuration_has_only_known_keys(role, tmp_path):
    path = tmp_path / "unknown.toml"
    path.write_text("unknown = 1")
    error = run_zenith(role, "--config", path, expected_exit_code=2).stderr
    known_keys = re.search("the keys are (.*)", error)[1].split(", ")
    example = tomllib.loads((PACKAGING / f"examples/{role}.toml").read_text())
    assert example and set(example) <= set(known_keys)


def test_gc_timer_runs_gc_with_the_example_configuration(prefix, cluster, tmp_path):
    assert "OnCalendar=daily" in (prefix / "lib/systemd/system/zenith-gc.timer").read_text()
    text = (PACKAGING / "examples/gc.toml").read_text()
    text = text.replace("http://localhost:8000", cluster.start_origin().url)
    path = tmp_path / "gc.toml"
    path.write_text(text.replace("/etc/zenith/publisher.key", str(cluster.publisher_key)))
    assert "expired 0 revisions" in run_zenith("gc", "--config", path).stdout


def test_alert_rules_fire_as_specified():
    subprocess.run(["promtool", "check", "rules", PACKAGING / "prometheus/alerts.yml"], check=True)
    subprocess.check_call(["promtool", "test", "rules", PROJECT_ROOT / "tests/alerts_test.yml"])


def test_alert_rules_use_only_exported_metrics(running_cluster):
    cluster = running_cluster
    cluster.publish({"file": "content"}, "/app")
    mount = cluster.start_mount()
    assert (mount.path / "app/file").read_text() == "content"
    servers = (cluster.origin, *cluster.replicas, *cluster.proxies)
    exported = "".join(server.fetch("metrics").decode() for server in servers)
    exported += run_zenith("status", mount.path, "--metrics").stdout
    exported += " zenith_mount_responding"  # test_many_repositories.py checks this one.
    used = set(re.findall(r"zenith_\w+", (PACKAGING / "prometheus/alerts.yml").read_text()))
    assert used and used - set(re.findall(r"zenith_\w+", exported)) == set()
    for server in servers:
        subprocess.run(["promtool", "check", "metrics"], input=server.fetch("metrics"), check=True)
