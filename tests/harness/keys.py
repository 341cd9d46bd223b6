"""Runs `zenith key`."""

import json

from harness.processes import run_zenith


def generate_key(cluster, name):
    run_zenith("key", "generate", cluster.keys / f"{name}.key")
    return cluster.keys / f"{name}.key", cluster.keys / f"{name}.pub"


def change_keys(cluster, command, *arguments, root="root", **options):
    root_option = ["--key", cluster.keys / f"{root}.key"]
    return run_zenith("key", command, cluster.origin.url, *arguments, *root_option, **options)


def list_keys(cluster):
    output = run_zenith("key", "list", cluster.origin.url, "--trust", cluster.trust_key, "--json")
    return json.loads(output.stdout)
