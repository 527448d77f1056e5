"""Forwards TCP, given pairs of `FROM=TO` ports. Pausing this process cuts its node off, silently and both ways."""

import asyncio
import sys
from contextlib import suppress
from functools import partial


async def pour(reader, writer):
    with suppress(OSError):
        while data := await reader.read(1 << 18):
            writer.write(data)
            await writer.drain()
    writer.close()


async def splice(port, near_reader, near_writer):
    try:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return near_writer.close()
    await asyncio.gather(pour(near_reader, far_writer), pour(far_reader, near_writer))


async def main(pairs):
    servers = [await asyncio.start_server(partial(splice, int(to)), "127.0.0.1", int(at)) for at, to in pairs]
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    asyncio.run(main([pair.split("=") for pair in sys.argv[1:]]))
