import pytest

from tenbridge.errors import InvalidRequestError
from tenbridge.protocol.api import DeletionRequest
from tenbridge.web.json import decode_json


@pytest.mark.parametrize(
    "body", [b'{"ids":[1],"ids":null}', b'{"ids":[1],"ids":[]}', b'{"a` - at `$.absent": 1}']
)
def test_error_location_that_the_document_lacks_is_an_invalid_request(body):
    with pytest.raises(InvalidRequestError):
        decode_json(body, DeletionRequest)
