"""Writes and serves a small CernVM-FS repository, in the format that its manual describes."""

import contextlib
import datetime
import hashlib
import os
import re
import sqlite3
import stat
import struct
import threading
import zlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import padding, rsa

ALGORITHMS = ["sha1", "rmd160", "shake128"]
CHUNK_BYTES = 100_000
EXTERNAL_FLAG, HIDDEN_FLAG = 128, 1 << 15
SCHEMA = """
CREATE TABLE properties (key TEXT, value TEXT);
INSERT INTO properties VALUES ('schema', '2.5');
CREATE TABLE catalog (md5path_1, md5path_2, parent_1, parent_2, hardlinks, hash, size, mode, mtime,
                      mtimens, flags, name TEXT, symlink TEXT, uid, gid, xattr);
CREATE TABLE chunks (md5path_1, md5path_2, offset, size, hash);
CREATE TABLE nested_catalogs (path TEXT, sha1 TEXT, size);
"""


def get_path_key(path):
    return struct.unpack("<qq", hashlib.md5(path).digest())


def encode_attributes(path):
    pairs = [(name.encode(), os.getxattr(path, name))
             for name in os.listxattr(path, follow_symlinks=False)
             if name.startswith(("user.", "system.posix_acl_"))]
    version = 1 + any(len(value) > 255 for _, value in pairs)
    return bytes([version, len(pairs)]) + b"".join(
        bytes([len(name)]) + len(value).to_bytes(version, "little") + name + value
        for name, value in pairs) if pairs else None


def sign_without_digest(key, text):
    size, numbers = key.key_size // 8, key.private_numbers()
    block = b"\0\1" + b"\xff" * (size - 3 - len(text)) + b"\0" + text
    signature = pow(int.from_bytes(block, "big"), numbers.d, numbers.public_numbers.n)
    return signature.to_bytes(size, "big")


def make_certificate(key):
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "test")])
    return (x509.CertificateBuilder(name, name, key.public_key(), 1, datetime.datetime(2020, 1, 1),
                                    datetime.datetime(2021, 1, 1)).sign(key, hashes.SHA256()))


class CvmfsRepository:
    """`files` maps each path below the URL to its bytes. Close it to stop its server."""

    def __init__(self, key_path, name="sw.example.org"):
        self.name, self.key_path = name, key_path
        self.algorithm, self.compresses, self.chunk_bytes = "sha1", True, CHUNK_BYTES
        self.flags_by_path, self.properties = {}, {}
        self.unix_seconds = None  # Of the next manifest.
        self.files, self.requested_paths = {}, []
        self.absent_status = 404
        self.revision, self.root_hash = 0, None
        self.tags = {}  # By name, the root catalog's hash, the revision and the branch.
        self._master_key, self.key = (rsa.generate_private_key(65537, 1024) for _ in range(2))
        self.certificate = make_certificate(self.key)
        key_path.write_bytes(self._master_key.public_key().public_bytes(
            serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo))
        self.write_whitelist()
        self._server = ThreadingHTTPServer(("127.0.0.1", 0), self._make_handler(), False)
        self._server.request_queue_size = 256
        self._server.server_bind()
        self._server.server_activate()
        threading.Thread(target=self._server.serve_forever, args=[0.02], daemon=True).start()
        self.url = f"http://127.0.0.1:{self._server.server_port}/cvmfs/{name}"

    def close(self):
        self._server.shutdown()
        self._server.server_close()

    def _make_handler(self):
        repository = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                path = self.path.split("/", 3)[3]
                repository.requested_paths.append(path)
                body = repository.files.get(path)
                code = repository.absent_status if body is None else 200
                if body and (match := re.match(r"bytes=(\d+)-(\d+)", self.headers["Range"] or "")):
                    start, size = int(match[1]), len(body)
                    body = body[start:int(match[2]) + 1]
                    code = 206 if body else 416
                with contextlib.suppress(ConnectionError):
                    self.send_response(code)
                    if code == 206:
                        self.send_header("Content-Range",
                                         f"bytes {start}-{start + len(body) - 1}/{size}")
                    self.send_header("Content-Length", str(len(body or b"")))
                    self.end_headers()
                    self.wfile.write(body or b"")

            def log_message(self, *_):
                pass

        return Handler

    def _format_hash(self, data):
        digits = (hashlib.shake_128(data).hexdigest(20) if self.algorithm == "shake128"
                  else hashlib.new(self.algorithm.replace("rmd", "ripemd"), data).hexdigest())
        return digits if self.algorithm == "sha1" else f"{digits}-{self.algorithm}"

    def get_object_path(self, content, suffix=""):
        text = self._format_hash(zlib.compress(content))
        return f"data/{text[:2]}/{text[2:]}{suffix}"

    def _store_object(self, content, suffix="", compresses=True):
        stored = zlib.compress(content) if compresses else content
        text = self._format_hash(stored)
        self.files[f"data/{text[:2]}/{text[2:]}{suffix}"] = stored
        return text

    def _write_signed_file(self, name, lines, sign):
        body = "".join(f"{line}\n" for line in lines).encode()
        text = self._format_hash(body).encode()
        self.files[name] = body + b"--\n" + text + b"\n" + sign(text)

    def write_whitelist(self, expiry="21000101000000", name=None):
        text = self._format_hash(self.certificate.public_bytes(serialization.Encoding.DER)).upper()
        fingerprint = ":".join(re.findall("..", text[:40])) + text[40:]
        self._write_signed_file(
            ".cvmfswhitelist",
            ["20200101000000", f"E{expiry}", f"N{name or self.name}", f"{fingerprint} # comment"],
            lambda text: sign_without_digest(self._master_key, text))

    def write_manifest(self):
        with contextlib.closing(sqlite3.connect(":memory:")) as database:
            database.execute("CREATE TABLE tags (name TEXT, hash TEXT, revision, branch TEXT)")
            tags = {"trunk": (self.root_hash, self.revision, ""), **self.tags}
            database.executemany("INSERT INTO tags VALUES (?, ?, ?, ?)",
                                 [(name, *fields) for name, fields in tags.items()])
            database.commit()
            history = self._store_object(database.serialize(), "H")
        pem = self.certificate.public_bytes(serialization.Encoding.PEM)
        certificate = self._store_object(pem, "X")
        self._write_signed_file(
            ".cvmfspublished",
            [f"C{self.root_hash}", f"S{self.revision}", f"N{self.name}", f"X{certificate}",
             f"H{history}", *([f"T{self.unix_seconds}"] if self.unix_seconds else [])],
            lambda text: self.key.sign(text, padding.PKCS1v15(), hashes.SHA1()))

    def publish(self, directory, *tags):
        """Makes `directory` the next revision. A file .cvmfscatalog starts a nested catalog."""
        self.revision += 1
        self.root_hash = self._write_catalog(os.fsencode(directory), b"")
        self.tags.update(dict.fromkeys(tags, (self.root_hash, self.revision, "")))
        self.write_manifest()

    def _write_catalog(self, top, path):
        with contextlib.closing(sqlite3.connect(":memory:")) as database:
            database.executescript(SCHEMA)
            database.executemany("INSERT INTO properties VALUES (?, ?)", self.properties.items())
            self._add_entry(database, top, path, {}, is_top=True)
            database.commit()
            return self._store_object(database.serialize(), "C")

    def _add_content(self, database, path, content):
        """Returns the entry's flags and hash."""
        def store(part, suffix):
            return bytes.fromhex(self._store_object(part, suffix, self.compresses)[:40])

        flags = 4 | ALGORITHMS.index(self.algorithm) << 8 | (not self.compresses) << 11
        if len(content) <= self.chunk_bytes:
            return flags, store(content, "")
        for offset in range(0, len(content), self.chunk_bytes):
            chunk = content[offset:offset + self.chunk_bytes]
            database.execute("INSERT INTO chunks VALUES (?, ?, ?, ?, ?)",
                             (*get_path_key(path), offset, len(chunk), store(chunk, "P")))
        return flags | 64, None

    def _add_entry(self, database, top, path, link_groups, is_top=False):
        local_path = top + path
        info = os.lstat(local_path)
        flags, digest, target, links = 16, None, b"", 1
        if stat.S_ISLNK(info.st_mode):
            flags, target = 8, os.readlink(local_path)
        elif stat.S_ISREG(info.st_mode):
            with open(local_path, "rb") as file:
                flags, digest = self._add_content(database, path, file.read())
            if info.st_nlink > 1:
                group = link_groups.setdefault(info.st_ino, len(link_groups) + 1)
                links = group << 32 | info.st_nlink
        elif stat.S_ISDIR(info.st_mode):
            flags = 33 if is_top and path else 1
            if not is_top and os.path.exists(local_path + b"/.cvmfscatalog"):
                flags = 3
                database.execute("INSERT INTO nested_catalogs VALUES (CAST(? AS TEXT), ?, 0)",
                                 (path, self._write_catalog(top, path)))
            else:
                for name in os.listdir(local_path):
                    self._add_entry(database, top, path + b"/" + name, link_groups)
        parent, _, name = path.rpartition(b"/")
        database.execute(
            "INSERT INTO catalog VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, CAST(? AS TEXT), "
            "CAST(? AS TEXT), ?, ?, ?)",
            (*get_path_key(path), *(get_path_key(parent) if path else (0, 0)), links, digest,
             info.st_size, info.st_mode, *divmod(info.st_mtime_ns, 10**9),
             flags | self.flags_by_path.get(path, 0), name, target, info.st_uid, info.st_gid,
             encode_attributes(local_path)))
