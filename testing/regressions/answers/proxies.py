"""A gateway of its own, and a real nginx in front of it."""

import json
from contextlib import closing, suppress
from http.client import HTTPConnection

from fixture import folder, free_port, spawn, until

# It keeps every answer that does not forbid it, and takes no notice of `Authorization`.
CACHE = "proxy_cache answers; proxy_cache_valid any 10m;"


def gateway(net, *flags, port=0):
    """Starts `tidewater explorer`, and returns its process and its address."""
    name = f"gateway-{free_port()}"
    process = net.spawn("explorer", "--json", "--http", f"127.0.0.1:{port}", *flags, name=name)
    out = net.root / f"{name}.out"
    until("the gateway", lambda: out.read_text().endswith("\n"))
    return process, json.loads(out.read_text())["http"]


def nginx(upstream, settings=""):
    """Starts nginx with only `proxy_pass` and `settings`, and returns its address."""
    root, port = folder(), free_port()
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    paths = "".join(f"{it}_temp_path {root}/{it};" for it in kinds)
    (root / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {root}/pid; events {{}}\n"
        f"http {{ access_log off; {paths} proxy_cache_path {root}/cache keys_zone=answers:1m;\n"
        f"server {{ listen 127.0.0.1:{port};\n"
        f"location / {{ proxy_pass {upstream}; {settings} }} }} }}\n"
    )
    spawn("nginx", "-c", root / "nginx.conf", "-e", root / "nginx.log")
    url = f"http://127.0.0.1:{port}"

    def is_up():
        with suppress(ConnectionError):
            return fetch(url, "/healthz")[0] == 200

    until("nginx", is_up)
    return url


def fetch(url, path, **headers):
    """The status, the headers and the text of one answer. A stream is read to its first data."""
    with closing(HTTPConnection(url.removeprefix("http://"), timeout=120)) as connection:
        connection.request("GET", path, headers=headers)
        answer = connection.getresponse()
        is_stream = answer.headers["Content-Type"] == "text/event-stream"
        body = next(it for it in answer if it.startswith(b"data:")) if is_stream else answer.read()
        return answer.status, answer.headers, body.decode(errors="replace")
