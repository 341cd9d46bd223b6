"""Manifests and key lists, written from docs/format.md alone."""

import random
from pathlib import Path
from typing import Callable

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from .catalog_format import FormatError, Reference, require

KEY_LIST_CHAIN_LENGTH_MAX = 1024
_SIGNATURE_MARKER = b"\nsignature "


class SignedText:
    """A parsed manifest or key list. `list_signers` checks the signatures."""

    def __init__(self, data: bytes, kind: str) -> None:
        require(data.isascii() and data.endswith(b"\n"), f"a {kind} is not ASCII lines")
        require(_SIGNATURE_MARKER in data, f"a {kind} has no signature")
        self.signed_bytes = data[:data.index(_SIGNATURE_MARKER) + 1]
        self._lines = [line.split(" ") for line in data.decode()[:-1].split("\n")]
        versions = ("1", "2") if kind == "zenith-manifest" else ("1",)
        require(any(self._lines[0] == [kind, version] for version in versions),
                f"the first line is not '{kind}' and one of {versions}")

    def list_values(self, key: str) -> list[list[str]]:
        return [line[1:] for line in self._lines if line[0] == key]

    def get_values(self, key: str) -> list[str]:
        lines = self.list_values(key)
        require(len(lines) == 1, f"key '{key}' appears {len(lines)} times")
        return lines[0]

    def get_number(self, key: str) -> int:
        return int(self.get_values(key)[0])

    def get_reference(self, key: str) -> Reference:
        values = self.get_values(key)
        return Reference(values[0], int(values[1]))

    def list_signers(self) -> list[str]:
        for key, signature in self.list_values("signature"):
            try:
                Ed25519PublicKey.from_public_bytes(bytes.fromhex(key)).verify(
                    bytes.fromhex(signature), self.signed_bytes)
            except InvalidSignature as error:
                raise FormatError(f"the signature by {key} is invalid") from error
        return [key for key, _ in self.list_values("signature")]


def parse_manifest(data: bytes) -> SignedText:
    return SignedText(data, "zenith-manifest")


def parse_key_list(data: bytes) -> SignedText:
    return SignedText(data, "zenith-key-list")


def read_public_key(path: Path) -> str:
    label, key = path.read_text().split()
    require(label == "zenith-public-key", f"{path} is not a public key")
    return key


def verify_manifest(manifest: SignedText, trusted_key: str,
                    load_object: Callable[[Reference], bytes]) -> None:
    """Raises FormatError unless a chain of key lists leads from `manifest` to `trusted_key`."""
    key_list = parse_key_list(load_object(manifest.get_reference("key-list")))
    signers = manifest.list_signers()
    revoked_keys = [values[0] for values in key_list.list_values("revoked-signing-key")]
    require(signers in key_list.list_values("signing-key") and signers[0] not in revoked_keys,
            f"the key list does not permit the signers {signers}")
    number = manifest.get_number("key-list-number")
    for _ in range(KEY_LIST_CHAIN_LENGTH_MAX):
        require(key_list.get_number("number") == number, f"expected key list {number}")
        require(key_list.get_values("name") == manifest.get_values("name"), "the names differ")
        root_keys = key_list.get_values("root-key") + [
            values[0] for values in key_list.list_values("previous-root-key")]
        require(key_list.list_signers() == root_keys, f"key list {number} has the wrong signers")
        if root_keys[0] == trusted_key:
            return
        key_list = parse_key_list(load_object(key_list.get_reference("previous")))
        require(key_list.get_values("root-key") == root_keys[-1:], "the root keys do not chain")
        number -= 1
    raise FormatError("the chain of key lists is too long")


def forge_manifest(data: bytes, generator: random.Random) -> bytes:
    """Returns the manifest with a much higher revision, signed by a key that no list names.

    The signature line names either that key, or the genuine key. Damaged input is returned as is.
    """
    try:
        manifest = parse_manifest(data)
        revision = manifest.get_number("revision")
        genuine_key = manifest.get_values("signature")[0]
    except (FormatError, ValueError):
        return data
    body = manifest.signed_bytes.replace(
        b"\nrevision %d\n" % revision, b"\nrevision %d\n" % (revision + 10**12))
    key = Ed25519PrivateKey.from_private_bytes(generator.randbytes(32))
    public_key = key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw).hex()
    signer = generator.choice((public_key, genuine_key))
    return body + f"signature {signer} {key.sign(body).hex()}\n".encode()
