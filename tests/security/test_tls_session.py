"""Two TLS sessions that exchange their records in memory."""

import os
import ssl

import pytest

from tenbridge.security.tls_session import RECORD_BYTES, WRITE_PIECE_BYTES, TlsSession
from tests.web.certificates import write_certificates


@pytest.fixture
def sessions(tmp_path):
    files = write_certificates(tmp_path)
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(files.certificate_file, files.key_file)
    server = TlsSession(server_context, lambda records: client.store_bytes(records), server_side=True)
    client_context = ssl.create_default_context(cafile=files.ca_file)
    client = TlsSession(client_context, server.store_bytes, server_side=False, server_hostname="127.0.0.1")
    assert [each.continue_handshake() for each in (client, server) * 2] == [False, False, True, True]
    return client, server


@pytest.mark.parametrize("expected_bytes", [0, 100, RECORD_BYTES])
@pytest.mark.parametrize("size", [1, 100, 101, RECORD_BYTES, RECORD_BYTES + 1, 2 * WRITE_PIECE_BYTES + 1])
def test_complete_records_are_decrypted_in_one_call(sessions, size, expected_bytes):
    client, server = sessions
    plaintext = os.urandom(size)
    server.store_bytes(client.encrypt_bytes(plaintext))
    assert server.decrypt_bytes(expected_bytes) == plaintext
    assert not server.is_ended


def test_incomplete_record_needs_bytes(sessions):
    client, server = sessions
    records = client.encrypt_bytes(b"first") + client.encrypt_bytes(bytes(RECORD_BYTES))
    server.store_bytes(records[:-1])
    assert (server.decrypt_bytes(), server.is_ended) == (b"first", False)
    server.store_bytes(records[-1:])
    assert (server.decrypt_bytes(), server.is_ended) == (bytes(RECORD_BYTES), False)


def test_plaintext_before_close_notify_is_returned(sessions):
    client, server = sessions
    server.store_bytes(client.encrypt_bytes(b"last"))
    with pytest.raises(ssl.SSLWantReadError):
        client.ssl_object.unwrap()
    server.store_bytes(client._outgoing.read())
    assert (server.decrypt_bytes(), server.is_ended, server.error) == (b"last", True, None)


def test_corrupt_record_ends_the_session_with_an_error(sessions):
    client, server = sessions
    records = bytearray(client.encrypt_bytes(b"valid") + client.encrypt_bytes(b"corrupt"))
    records[-1] ^= 1
    server.store_bytes(records)
    assert (server.decrypt_bytes(), server.is_ended) == (b"valid", True)
    assert isinstance(server.error, ssl.SSLError)
