import asyncio
import errno

import pytest
from aiohttp.test_utils import make_mocked_request

from tenbridge.web.problems import problem_middleware


@pytest.mark.parametrize(
    ("error_number", "expected_status"), [(errno.ENOSPC, 503), (errno.EDQUOT, 503), (errno.EBADF, 500)]
)
def test_only_a_full_disk_is_a_retryable_system_error(error_number, expected_status):
    async def raise_error(request):
        raise OSError(error_number, "failure")

    async def send_request():
        return await problem_middleware(make_mocked_request("POST", "/v1/models"), raise_error)

    response = asyncio.run(send_request())
    assert (response.status, "Retry-After" in response.headers) == (expected_status, expected_status == 503)
