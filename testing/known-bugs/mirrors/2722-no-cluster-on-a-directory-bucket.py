"""A cluster cannot store anything in one of S3's directory buckets, which the changelog counts as mended.

S3's documents say that such a bucket refuses a listing whose prefix does not end in "/". A proxy adds that one rule to
MinIO. --control leaves the rule out.
"""

import contextlib
import http.client
import http.server
import os
import subprocess
import threading
import urllib.parse

from lib import CONTROL, FOLDER, log_of, start, until, verdict, within

BUCKET = "payments--usw2-az1--x-s3"
REFUSAL = b"<Error><Code>InvalidRequest</Code><Message>a prefix must end in a delimiter</Message></Error>"
refused, objects = set(), set()


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        prefix = urllib.parse.parse_qs(urllib.parse.urlparse(self.path).query).get("prefix", ["/"])[0]
        if not CONTROL and not prefix.endswith("/"):
            refused.add(prefix)
            status, headers, body = 400, [("Content-Length", len(REFUSAL))], REFUSAL
        else:
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", 9000)) as minio:
                minio.request(self.command, self.path, body, dict(self.headers))
                answer = minio.getresponse()
                status, headers, body = answer.status, dict(answer.getheaders()), answer.read()
            headers.pop("Transfer-Encoding", None)
            headers = {"Content-Length": len(body), **headers}.items()
            if self.command == "PUT" and status == 200 and "/stream-" in self.path:
                objects.add(self.path)
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve


def run(*words, **more):
    with contextlib.suppress(subprocess.TimeoutExpired):
        return subprocess.run(["anabranch", *words], capture_output=True, timeout=15, **more).returncode == 0  # noqa: PLW1510


def main():
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummykey",
        AWS_SECRET_ACCESS_KEY="dummysecret",
        AWS_EC2_METADATA_DISABLED="true",
        AWS_REGION="us-east-1",
        AWS_ENDPOINT_URL="http://127.0.0.1:9001",
        AWS_ALLOW_HTTP="true",
        MINIO_ROOT_USER="dummykey",
        MINIO_ROOT_PASSWORD="dummysecret",
        MINIO_UPDATE="off",
        MINIO_BROWSER="off",
    )
    (FOLDER / "minio" / BUCKET).mkdir(parents=True)
    start("minio", "minio", "server", "--address", "127.0.0.1:9000", FOLDER / "minio")
    until("MinIO", lambda: "API:" in log_of("minio"))
    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", 9001), Proxy).serve_forever, daemon=True
    ).start()

    registry = ["--registry", "127.0.0.1:7300"]
    start("registry", "anabranch", "registry", "--listen", "127.0.0.1:7300", "--data-dir", FOLDER / "registry")
    for n in range(3):
        start(
            f"log-{n}",
            "anabranch",
            "log-server",
            *registry,
            "--name",
            f"l{n}",
            "--machine",
            f"m{n}",
            "--listen",
            f"127.0.0.1:741{n}",
            "--data-dir",
            FOLDER / f"log-{n}",
        )
    start("controller", "anabranch", "controller", *registry, "--name", "c", "--listen", "127.0.0.1:7401")
    host = start(
        "host",
        "anabranch",
        "host",
        *registry,
        "--name",
        "h",
        "--listen",
        "127.0.0.1:7400",
        "--long-term",
        f"s3://{BUCKET}/live",
    )

    if within(20, lambda: run("init", *registry)) and within(20, lambda: run("stream", "create", "payments")):
        run("write", "payments", input=b"".join(os.urandom(500).hex().encode() + b"\n" for _ in range(40_000)))
        within(30, lambda: objects)
    print(log_of("host")[-700:])
    print(subprocess.run(["anabranch", "status"], capture_output=True, text=True, timeout=60, check=False).stdout)
    if not objects:
        state = "runs" if host.poll() is None else "has stopped"
        return f"the host {state}, and has put no events in the bucket. It asked for listings of {sorted(refused)[:3]}"


verdict(main)
