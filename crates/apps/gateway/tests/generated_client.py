"""Validates the OpenAPI description at the given gateway, and pays with a client made from it."""

import subprocess
import sys
from importlib import import_module
from urllib.request import urlretrieve

url = sys.argv[1]
urlretrieve(f"{url}/openapi.json", "openapi.json")
subprocess.run(["openapi-spec-validator", "openapi.json"], check=True)
generate = "generate --path openapi.json --meta none --output-path generated --fail-on-warning"
subprocess.run(["openapi-python-client", *generate.split()], check=True)

sys.path.insert(0, ".")
client, models = import_module("generated").Client(url), import_module("generated.models")


def call(operation, *path, **arguments):
    module = import_module(f"generated.api.default.{operation}")
    return module.sync(*path, client=client, **arguments)


transfer = {"source": "london", "from": "3", "destination": "frankfurt", "to": "4"}
body = models.Transfer.from_dict(transfer | {"amount": "12.50", "asset": "EUR"})
(span,) = call("transfer", body=body).spans
receipt = call("receipt", "london", "frankfurt", span.start, wait_ms=30_000)
assert receipt.start <= span.start < receipt.end and not receipt.refusals, receipt
assert call("health").ledgers[0].name == call("network").ledgers[0].name == "london"
