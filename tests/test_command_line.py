"""Option parsing, configuration files, help, man pages and completion."""

import subprocess

import pytest

from harness import find_free_port, run_zenith
from harness.processes import Process


def list_commands():
    lines = run_zenith("--help").stdout.partition("Subcommands:\n")[2].splitlines()
    return [line.split()[0] for line in lines if line[2:3].isalpha()]


def test_every_man_page_of_a_command_has_an_example(tmp_path):
    run_zenith("manual", tmp_path)
    for command in list_commands():
        assert (tmp_path / f"zenith-{command}.1").exists()
    for page in tmp_path.iterdir():
        assert ".SH EXAMPLES" in page.read_text() or ".SH COMMANDS" in page.read_text(), page.name


def test_help_command_shows_what_is_required():
    assert run_zenith("help").stdout == run_zenith("--help").stdout
    usage = "Usage: zenith mount URL MOUNTPOINT --trust FILE --cache DIR [OPTIONS]\n"
    assert usage in run_zenith("help", "mount").stdout


@pytest.mark.sanitizers
@pytest.mark.parametrize(
    "words,expected",
    [("mou", "mount"), ("cluster ''", "up down"), ("cluster up demo --rep", "--replicas")],
)
def test_bash_completion(words, expected):
    script = run_zenith("completion", "bash").stdout + (
        f"COMP_WORDS=(zenith {words}); COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1)); _zenith; "
        'echo "${COMPREPLY[*]}"'
    )
    assert subprocess.check_output(["bash", "-c", script], text=True).strip() == expected


@pytest.mark.parametrize(
    "arguments,message",
    [
        (["mout"], 'zenith: "mout" is not a command'),
        (["key", "ad", "x"], 'zenith key: "ad" is not a command'),
        (["run", "/sw", "ls", "-l"], "Usage: zenith run MOUNTPOINT [--revision N | --tag NAME] --"),
        (["gc", "repository", "--keep", "14"], "--keep: 14 needs a unit"),
        (["usage", "/sw", "--unused", "180"], "--unused: 180 needs a unit"),
        (["origin", "repository", "--trace-lifetime", "30"], "--trace-lifetime: 30 needs a unit"),
        (["replica", "repository", "--gc-grace", "2"], "--gc-grace: 2 needs a unit"),
        (["gc", "localhost:1"], "--key is required with a URL"),
        (["status", "/sw", "http://localhost:1"], "either one mount point or URLs"),
        (["tag", "localhost:1", "v1"], "give NAME and --key"),
        (["tag", "localhost:1", "v1", "", "--key", "k"], "REVISION: the value is empty"),
        (["tag", "localhost:1", "", "--key", "k"], "NAME: the value is empty"),
        (["cp", "localhost:1", "a", "b", "--revision=", "--key", "k"], "the value is empty"),
        (["publish", "localhost:1", "source", "--key", "k"], "--path is required"),
        (["publish", "localhost:1", "", "--path", "a", "--key", "k"], "SOURCE is required"),
        (["publish", "localhost:1", "--key", "k"], "SOURCE is required"),
        (["proxy", "cache"], "--listen is required"),
        (["proxy", "cache", "--cache-size", "large"], '--cache-size: invalid size "large"'),
        (["cluster", "up", "--mounts", "-1"], "--mounts: expected an integer"),
    ],
)
def test_usage_error_names_its_cause(arguments, message):
    assert message in run_zenith(*arguments, expected_exit_code=2).stderr


@pytest.mark.parametrize(
    "line,message",
    [
        ('cache-sise = "1G"', ':2: key "cache-sise": unknown key'),
        ('cache-size = "large"', ':2: key "cache-size": invalid size'),
        ('listen = ["a", "b"]', ':2: key "listen": expected one value'),
        ("[proxy]", ':2: key "proxy": unknown key'),
        ("cache-size = 1G", ":2: "),
    ],
)
def test_configuration_error_names_file_line_and_key(tmp_path, line, message):
    path = tmp_path / "proxy.toml"
    path.write_text(f"# A comment\n{line}\n")
    assert f"{path}{message}" in run_zenith("proxy", "--config", path, expected_exit_code=2).stderr


def test_command_line_overrides_file_saved_on_windows(cluster, tmp_path):
    origin = cluster.start_origin()
    path = tmp_path / "proxy.toml"
    path.write_text(
        f'cache_dir = "{tmp_path}/cache/"\nlisten = "127.0.0.1:0"\nallow = "{origin.url}/"\n',
        encoding="utf-8-sig",
        newline="\r\n",
    )
    address = f"127.0.0.1:{find_free_port()}"
    arguments = ["proxy", "--config", path, "--listen", address]
    proxy = Process(arguments, tmp_path / "log", f"listening on http://{address}").start()
    assert proxy.stop() == 0
    assert (tmp_path / "cache").is_dir()


def test_job_gets_its_arguments_unchanged(cluster):
    cluster.start_origin()
    arguments = ["[0-9]", "[1,2]", "[]", "[[a]]", "]", "++", "--", "--name=", "{}", "%%", ""]
    job = ["printf", "%s\\n", *arguments]
    output = run_zenith("run", cluster.start_mount().path, "--", *job).stdout
    assert output.splitlines() == arguments


@pytest.mark.parametrize("text", ["tag = 1.10", "\ufefftag=1.10#\r\n", "# é\n\ttag =  1.10\r\n"])
def test_unquoted_version_in_a_file_keeps_its_spelling(cluster, tmp_path, text):
    cluster.start_origin()
    for version in ("1.1", "1.10"):
        cluster.publish({"version": version}, "app", "--tag", version)
    (tmp_path / "mount.toml").write_bytes(text.encode())
    mount = cluster.start_mount("--config", tmp_path / "mount.toml")
    assert (mount.path / "app/version").read_text() == "1.10"


@pytest.mark.parametrize("command", ["init", "origin", "replica", "proxy"])
def test_url_is_not_taken_as_a_directory(command, tmp_path):
    result = run_zenith(command, "s3://bucket", cwd=tmp_path, expected_exit_code=2)
    assert "expected a local directory" in result.stderr
