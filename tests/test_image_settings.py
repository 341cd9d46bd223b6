"""The publisher keeps or omits each setting of an image that may hold a credential."""

import json
import random
import string

import pytest

from harness.browsing import run_reader_command
from test_publish_image import get_refusal, list_paths, write_index, write_manifest

ORDINARY_VALUES = {
    "PATH": "/opt/highs_tools/bin:/bin", "TOKENIZERS_PARALLELISM": "false", "GPG_KEY": "A035",
    "SOURCE": "ssh://git@host:22/a:b@c", "KEYBOARD": "us", "PYTHON_SHA256": "e3b0c442" * 8,
    "MAIN_CLASS": "org.example.Log4j2ConfigurationFactory", "JAVA_VERSION": "jdk-21.0.2+13",
    "CAMPAIGN": "RunIISummer20UL18MiniAODv2", "org.label-schema.vcs-ref": "0f3a" * 10,
    "TAG": "x86_64-el9-gcc13-opt", "HF_HOME": "/data/hf_cache", "REGION": "ASIA",
    "CMSSW": "/cvmfs/cms.cern.ch/el8_amd64_gcc11/cms/cmssw/CMSSW_13_0_13/external/bin",
    "NVIDIA_REQUIRE_CUDA": "cuda>=12.4 brand=tesla,driver>=470,driver<471 brand=nvidiartx",
    "SPACK": "/spack/linux-rhel9-x86_64_v3/gcc-13.2.0/zlib-1.3-4bx7kq2mzv6wj5hnd3tfr7ycs2lpg5xa",
    "JAVA_TOOL_OPTIONS": "-XX:+UseG1GC -XX:MaxRAMPercentage=75 -XX:+HeapDumpOnOutOfMemoryError",
    "PYTHON_GET_PIP_URL": "https://host/get-pip/raw/" + "0f3a" * 10 + "/public/get-pip.py",
    "MODEL": "/opt/sk-learn/npm_modules", "PWD": "/home/user",
}
SUSPECT_PUBLIC_VALUES = {
    "SORT_KEY": "name", "AUTH": "none", "PAD_TOKEN": "[PAD]", "ALLOW_EMPTY_PASSWORD": "Yes",
    "BEARER_TOKEN_FILE": "/tmp/token", "TOKEN_ISSUER": "https://host", "ROOT_PASSWORD": "",
    "X509_USER_KEY": "/opt/CMS/userkey.pem", "CFLAGS": "-O2 -DMAX_TOKEN=4096",
    "BUILD_ID": "aB3dE5gH7jK9mN1pQr2St4Uv6W",
    "JAVA_OPTS": "-Xmx8g -Djavax.net.ssl.trustStorePassword=changeit",
}
SECRET_VALUES = {
    **dict.fromkeys(["HF_TOKEN", "aws_secret_access_key", "PGPASSWORD", "GITHUB_PAT", "STRIPE_KEY",
                     "SECRET_KEY_BASE", "NPM_AUTH", "DB_PASSWORD_PRODUCTION", "ci.token",
                     "API_KEY_2", "PASSWORD2"], "hunter2"),
    "DB_PASSWORD": "/hunter2", "S3_SECRET_KEY": "/k7/rXUtnFEMIhunter2", "DEPLOY": "glpat-hunter2",
    "INDEX_URL": "https://host/simple https://user:hunter2@host/simple",
    "GIT": "https://hunter2@host/r.git", "JAVA": "-Xmx1g -Ddb.password='`hunter2'",
    "HEADER": "Authorization: Bearer hunter2", "ARGS": "-t ghp_hunter2",
    "JDBC": "jdbc:db://host/a?user=b&password=hunter2", "OPTIONS": "--password=/hunter2",
    "ODBC": "DSN=db;UID=user;PWD=hunter2", "ADO": "Server=db; Password = hunter2",
    "IDENTITY": "-----BEGIN PRIVATE KEY-----\nhunter2",
    **{f"SERVICE_{index}": prefix + "hunter2" * 6
       for index, prefix in enumerate(["hf_", "npm_", "sk-", "sk-proj-", "AIza", "eyJ", "ghu_"])},
    "SALT": "9f86d081" * 4, "LICENCE": "wJ7lrXU1nFEMI/K7MDENG/bPxRfiCY+4Q9zT2vLkXw",
    "HOOK": "https://host/services/T024/q8XzR4mKv7TbW2nLp9YcHd3F",
    "STORAGE": "AKIA" + "HUNTER22" * 2,
}


@pytest.fixture(autouse=True)
def start_origin(cluster):
    cluster.start_origin()


def make_config(values, member="Env"):
    assignments = [f"{name}={value}" for name, value in values.items()]
    return {member: assignments if member == "Env" else values}


def write_configured_image(parent_directory, config):
    layout = parent_directory / "layout"
    return write_index(layout, {"v1": write_manifest(layout, [{"file": "1"}], config=config)})


def read_config(cluster):
    """Also checks that no generated file has a secret."""
    paths = [f"image/{path}" for path in list_paths(cluster)
             if path.endswith((".sh", ".json", "runscript"))]
    assert "hunter2" not in run_reader_command(cluster, "cat", *paths).stdout
    result = run_reader_command(cluster, "cat", "image/.singularity.d/oci-config.json")
    return json.loads(result.stdout)


@pytest.mark.parametrize("member, options", [
    ("Env", []), ("Env", ["--world-readable"]), ("Env", ["--keep-modes", "--image=v1", "--force"]),
    ("Labels", [])])
def test_each_suspect_setting_is_kept_or_omitted_by_name(cluster, tmp_path, member, options):
    public_values = ORDINARY_VALUES | SUSPECT_PUBLIC_VALUES
    layout = write_configured_image(tmp_path, make_config(public_values | SECRET_VALUES, member))
    message = get_refusal(cluster, layout, *options)
    names = ", ".join(f'"{name}"' for name in sorted(SUSPECT_PUBLIC_VALUES | SECRET_VALUES))
    assert f"credentials in {names}, which" in message and "hunter2" not in message
    choices = [*(f"--keep-setting={name}" for name in SUSPECT_PUBLIC_VALUES),
               *(f"--omit-setting={name}" for name in SECRET_VALUES)]
    assert 'in "SORT_KEY", which' in get_refusal(cluster, layout, *options, *choices[1:])
    cluster.publish(layout, "image", *options, *choices)
    assert read_config(cluster) == make_config(public_values, member)


def test_commands_with_credentials_are_kept_or_omitted_by_name(cluster, tmp_path):
    command = ["client", "--api-key=hunter2"]
    layout = write_configured_image(tmp_path, {
        "Entrypoint": command, "Cmd": ["serve"], "Healthcheck": {"Test": command},
        "OnBuild": ["--eos_token=</s>"]})
    assert '"Entrypoint", "Healthcheck", "OnBuild"' in get_refusal(cluster, layout)
    cluster.publish(layout, "image", "--omit-setting=Entrypoint", "--omit-setting=Healthcheck",
                    "--keep-setting=OnBuild")
    assert read_config(cluster) == {"OnBuild": ["--eos_token=</s>"]}


def test_secret_under_an_ordinary_name_can_be_omitted(cluster, tmp_path):
    layout = write_configured_image(tmp_path, {"Env": ["DEPLOY=hunter2", "A=1", "DEPLOY=hunter2"]})
    assert '"DEPLOI" names no variable' in get_refusal(cluster, layout, "--omit-setting=DEPLOI")
    arguments = ["publish", f"--add=image={layout}", "--omit-setting=DEPLOY"]
    cluster.run_publisher_command(*arguments, "--keep-setting=DEPLOY", expected_exit_code=2)
    cluster.run_publisher_command(*arguments)
    assert read_config(cluster) == {"Env": ["A=1"]}


def test_excluded_configuration_needs_no_choice(cluster, tmp_path):
    layout = write_configured_image(tmp_path, make_config(SECRET_VALUES))
    assert "--omit-setting" in get_refusal(cluster, layout, "--exclude=oci-config.json")
    cluster.publish(layout, "image", "--exclude=/.singularity.d")
    assert list_paths(cluster) == ["file"]


@pytest.mark.parametrize("prefix, alphabet", [
    ("", string.ascii_letters), ("", string.ascii_letters + string.digits),
    ("shop_", "0123456789abcdef"), ("https://host/", "0123456789abcdef")])
def test_random_tokens_are_refused(cluster, tmp_path, prefix, alphabet):
    values = {f"SERVICE_{index}": prefix + "".join(random.choices(alphabet, k=32))
              for index in range(500)}
    message = get_refusal(cluster, write_configured_image(tmp_path, make_config(values)))
    assert message.count('"SERVICE_') >= 495
