"""A webhook's receiver: `receiver.py SECRET_FILE OUT`. It writes each event down before it answers. Judges nothing."""

import os
import random
import sys
import time
from pathlib import Path

import orjson
from aiohttp import web
from standardwebhooks import Webhook, WebhookVerificationError

PORT = 7101
# These events get an error, and are not written down. So they must come again.
REFUSED_SHARE = 0.002


def serve(signer: Webhook, out: int) -> None:
    async def take(request: web.Request) -> web.Response:
        body, hook = await request.read(), request.match_info
        if random.random() < REFUSED_SHARE:
            return web.Response(status=500)
        try:
            event = signer.verify(body, dict(request.headers))
        except WebhookVerificationError:
            event = None
        about, event_id = (int(hook["ledger"]), hook["account"]), request.headers.get("webhook-id")
        os.write(out, orjson.dumps(dict(e="webhook", about=about, t=time.time(), id=event_id, event=event)) + b"\n")
        return web.Response(status=204)

    application = web.Application()
    application.add_routes([web.post("/{ledger}/{account}", take)])
    web.run_app(application, port=PORT, access_log=None, print=None)


if __name__ == "__main__":
    serve(Webhook(Path(sys.argv[1]).read_text()), os.open(sys.argv[2], os.O_WRONLY | os.O_APPEND | os.O_CREAT))
