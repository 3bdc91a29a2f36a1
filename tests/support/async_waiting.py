"""Polling with a timeout inside an event loop."""

import asyncio


async def wait_until(condition, timeout_s=60):
    async with asyncio.timeout(timeout_s):
        while not (result := condition()):
            await asyncio.sleep(0.005)
    return result
